package dev.understudy.rocks;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Tells whether the machine really reads from its disks. Where processors are scarce, lookups are
 * slow without that, and threads that read ahead would only make them scarcer.
 */
final class DiskReads {
  private static final Path COUNTERS = Path.of("/proc/vmstat");
  private static final String READ_KILOBYTES = "pgpgin ";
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
      return lines.filter(line -> line.startsWith(READ_KILOBYTES)).findFirst().orElse("");
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
