package dev.understudy.rocks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tells whether this process has lately read from a disk, and not only from the page cache. */
final class DiskReads {
  private static final Path COUNTERS = Path.of("/proc/self/io");
  private static final String READ_BYTES = "read_bytes:";
  private static final long LOOK_NANOS = 20_000_000;
  private static final long MEMORY_NANOS = 500_000_000;

  private String count = read();
  private long lookedNanos = System.nanoTime();
  private long grewNanos = lookedNanos - MEMORY_NANOS;

  /** Where the kernel keeps no count, every read may be slow. */
  synchronized boolean wereLately(long nowNanos) {
    if (nowNanos - lookedNanos >= LOOK_NANOS) {
      lookedNanos = nowNanos;
      String now = read();
      grewNanos = now.equals(count) ? grewNanos : nowNanos;
      count = now;
    }
    return count.isEmpty() || nowNanos - grewNanos < MEMORY_NANOS;
  }

  private static String read() {
    try (var lines = Files.lines(COUNTERS)) {
      return lines.filter(line -> line.startsWith(READ_BYTES)).findFirst().orElse("");
    } catch (IOException uncounted) {
      return "";
    }
  }
}
