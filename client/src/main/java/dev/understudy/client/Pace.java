package dev.understudy.client;

/**
 * Stretches a client's intervals when many of its partitions are in trouble at once, so that its
 * retries and questions together stay near a fixed rate, however large the failure.
 */
final class Pace {
  /** Somewhat more than one client has when a rack of a large fleet fails at peak. */
  private static final int LANES_AT_FULL_PACE = 150;

  /** Leaves most of the 15 s in which a partition must be back. */
  private static final long LONGEST_NANOS = 2_500_000_000L;

  private int factor = 1;

  void onTroubledLanes(int count) {
    factor = 1 + count / LANES_AT_FULL_PACE;
  }

  long stretch(long nanos) {
    return Math.min(nanos * factor, LONGEST_NANOS);
  }
}
