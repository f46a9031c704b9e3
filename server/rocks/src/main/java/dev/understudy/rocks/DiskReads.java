package dev.understudy.rocks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tells whether the store's reads go to a disk, and not only to the page cache. */
final class DiskReads {
  private static final Path COUNTERS = Path.of("/proc/self/io");
  private static final String READ_BYTES = "read_bytes:";
  private static final long LOOK_NANOS = 20_000_000;
  private static final long UNCOUNTED = -1;

  /** As if one read in eight had needed a block. */
  private static final int COLD_BYTES_A_READ = 512;

  private long bytes = readBytes();
  private long lookedNanos = System.nanoTime();
  private long reads;
  private boolean isCold;

  /** Is asked before each read. Where the kernel keeps no count, every read may be slow. */
  synchronized boolean areCold(long nowNanos) {
    reads++;
    if (nowNanos - lookedNanos >= LOOK_NANOS) {
      long now = readBytes();
      isCold = now == UNCOUNTED || now - bytes >= COLD_BYTES_A_READ * reads;
      lookedNanos = nowNanos;
      bytes = now;
      reads = 0;
    }
    return isCold;
  }

  private static long readBytes() {
    try (var lines = Files.lines(COUNTERS)) {
      return lines
          .filter(line -> line.startsWith(READ_BYTES))
          .mapToLong(line -> Long.parseLong(line.substring(READ_BYTES.length()).strip()))
          .findFirst()
          .orElse(UNCOUNTED);
    } catch (IOException uncounted) {
      return UNCOUNTED;
    }
  }
}
