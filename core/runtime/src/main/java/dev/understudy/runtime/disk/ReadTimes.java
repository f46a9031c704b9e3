package dev.understudy.runtime.disk;

/**
 * Says whether a thread should hand its next read to others, which make many side by side. Its call
 * must then run again, so that pays only while some reads go to the device (journal/cold-reads.md).
 */
final class ReadTimes {
  /** A read from the page cache takes a few microseconds, and one from a fast disk this long. */
  private static final long DEVICE_NANOS = 40_000;

  /** The thread's other work should not wait for a device that usually takes longer. */
  private static final long SLOW_NANOS = 2_000_000;

  private static final int AVERAGED_READS = 16;
  private static final int READS_IN_THE_MEAN = 256;
  private static final long MEMORY_NANOS = 1_000_000_000;

  /** Longer reads are slow on any device. */
  private static final int JUDGED_BYTES = 16 << 10;

  /** A thread may wait for this share of its time, as a divisor. */
  private static final int WAITING_SHARE = 32;

  /** A read from the page cache also takes long if its thread loses the core meanwhile. */
  private static final long DEBT_OF_A_READ_NANOS = WAITING_SHARE * 1_000_000L;

  private static final long FREE_DEBT_NANOS = 4 * DEBT_OF_A_READ_NANOS;

  /** When each thread's waits will have been made up for. */
  private final ThreadLocal<long[]> evenAtNanos =
      ThreadLocal.withInitial(() -> new long[] {Long.MIN_VALUE});

  // Threads race for these, which only blurs a judgement. Only the mean counts cached reads.
  private volatile long meanNanos;
  private volatile long usualNanos;
  private volatile long judgedAtNanos;

  void onRead(long startNanos, long endNanos, int bytes) {
    long nanos = endNanos - startNanos;
    if (bytes <= JUDGED_BYTES) {
      long mean = meanNanos;
      meanNanos = mean + (Math.min(nanos, 4 * SLOW_NANOS) - mean) / READS_IN_THE_MEAN;
    }
    if (nanos < DEVICE_NANOS) {
      return;
    }
    long[] evenAt = evenAtNanos.get();
    long debtNanos = Math.min(Math.max(evenAt[0], endNanos) - endNanos, FREE_DEBT_NANOS);
    evenAt[0] = endNanos + debtNanos + Math.min(WAITING_SHARE * nanos, DEBT_OF_A_READ_NANOS);
    if (bytes <= JUDGED_BYTES) {
      long usual = usualNanos;
      // A pause of the process in the middle of one read says nothing of the device.
      usualNanos = usual + (Math.min(nanos, 4 * SLOW_NANOS) - usual) / AVERAGED_READS;
      judgedAtNanos = endNanos;
    }
  }

  /** While nearly all reads find their page cached, handing each over would cost more than all. */
  boolean areSlow(long nowNanos) {
    return meanNanos >= DEVICE_NANOS
        && (evenAtNanos.get()[0] > nowNanos + FREE_DEBT_NANOS || isDeviceSlow(nowNanos));
  }

  private boolean isDeviceSlow(long nowNanos) {
    return usualNanos > SLOW_NANOS && nowNanos - judgedAtNanos < MEMORY_NANOS;
  }
}
