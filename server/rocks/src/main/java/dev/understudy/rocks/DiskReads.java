package dev.understudy.rocks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Tells whether this process really reads from a disk. Where processors are scarce, lookups are
 * slow without that, and threads that read ahead would only make them scarcer.
 */
final class DiskReads {
  private static final Path COUNTERS = Path.of("/proc/self/io");
  private static final String READ_BYTES = "read_bytes:";
  private static final long LOOK_NANOS = 100_000_000;

  private String count = "";
  private boolean grew;
  private long nextLookNanos;

  boolean wereLately(long nowNanos) {
    if (nowNanos >= nextLookNanos) {
      nextLookNanos = nowNanos + LOOK_NANOS;
      String now = read();
      grew = !now.equals(count);
      count = now;
    }
    return grew;
  }

  private static String read() {
    try (var lines = Files.lines(COUNTERS)) {
      return lines.filter(line -> line.startsWith(READ_BYTES)).findFirst().orElse("");
    } catch (IOException uncounted) {
      // A kernel need not count this, and reading ahead is only for speed.
      return "";
    }
  }
}
