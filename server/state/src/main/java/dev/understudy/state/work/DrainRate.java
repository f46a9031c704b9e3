package dev.understudy.state.work;

/**
 * Measures how fast a queue moves while it does not empty. One that empties now and then holds only
 * bursts, or what came during a pause, and needs no help to get rid of them.
 */
final class DrainRate {
  /** Longer than a usual pause of the collector. */
  private static final long PERIOD_NANOS = 200_000_000;

  private long sinceNanos;
  private long left;
  private long nanosEach;

  /** Takes at least one. */
  void onLeft(int count, boolean emptied, long now) {
    left += count;
    if (emptied) {
      sinceNanos = 0;
      nanosEach = 0;
    } else if (sinceNanos == 0 || now - sinceNanos >= PERIOD_NANOS) {
      nanosEach = sinceNanos == 0 ? 0 : (now - sinceNanos) / left;
      sinceNanos = now;
      left = 0;
    }
  }

  /** How long so many take to leave, or 0 if the queue has lately been empty. */
  long nanosFor(int count) {
    return count * nanosEach;
  }
}
