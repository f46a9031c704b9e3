package dev.understudy.client;

/**
 * Stretches a client's intervals when many of its partitions are in trouble at once, so that its
 * retries and questions together stay near a fixed rate, however large the failure.
 */
final class Pace {
  private static final long LEAST_STEP_NANOS = 100_000;
  private static final long MOST_SLACK_NANOS = 2_000_000_000L;

  /** Somewhat more than one client has when a rack of a large fleet fails at peak. */
  private static final int LANES_AT_FULL_PACE = 150;

  /** Leaves most of the 15 s in which a partition must be back. */
  private static final long LONGEST_NANOS = 2_500_000_000L;

  private long usualNanos;
  private int factor = 1;

  void onTroubledLanes(int count) {
    factor = 1 + count / LANES_AT_FULL_PACE;
  }

  long stretch(long nanos) {
    return Math.min(nanos * factor, LONGEST_NANOS);
  }

  /** Moves an estimate of the median time to an answer by one small step. */
  void onAnswered(long nanos) {
    long step = Math.max(LEAST_STEP_NANOS, usualNanos / 32);
    usualNanos = Math.max(0, usualNanos + (nanos > usualNanos ? step : -step));
  }

  /** A time-out, made longer while most answers are slow, when slowness is no sign of failure. */
  long beyondUsual(long nanos) {
    return nanos + Math.min(MOST_SLACK_NANOS, 2 * usualNanos);
  }
}
