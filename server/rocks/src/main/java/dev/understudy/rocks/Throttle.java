package dev.understudy.rocks;

import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Sets how fast flushes and compactions may write. At full speed a flush takes a whole core for a
 * quarter of a second, and on a small node calls queue meanwhile. So they get a multiple of what
 * the store has lately been given, and all that they want once they fall behind.
 */
final class Throttle {
  static final long LEAST_BYTES_A_SECOND = 48_000_000;
  static final long MOST_BYTES_A_SECOND = 2_000_000_000;

  /** About twice what a store of a gigabyte writes for each byte that it is given. */
  private static final int MULTIPLE = 8;

  private static final long PERIOD_NANOS = 250_000_000;

  private final BooleanSupplier isBehind;
  private final LongConsumer limit;
  private long sinceNanos;
  private long bytes;

  Throttle(long nowNanos, BooleanSupplier isBehind, LongConsumer limit) {
    this.isBehind = isBehind;
    this.limit = limit;
    sinceNanos = nowNanos;
  }

  void onWritten(long nowNanos, long batchBytes) {
    bytes += batchBytes;
    if (nowNanos - sinceNanos >= PERIOD_NANOS) {
      long following = (long) (1e9 * MULTIPLE * bytes / (nowNanos - sinceNanos));
      limit.accept(
          isBehind.getAsBoolean()
              ? MOST_BYTES_A_SECOND
              : Math.max(LEAST_BYTES_A_SECOND, Math.min(MOST_BYTES_A_SECOND, following)));
      sinceNanos = nowNanos;
      bytes = 0;
    }
  }
}
