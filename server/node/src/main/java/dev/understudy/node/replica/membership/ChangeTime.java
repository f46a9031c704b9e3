package dev.understudy.node.replica.membership;

import dev.understudy.node.link.NodeClock;

/**
 * How long the managers have lately taken to change a stream's members. Where many nodes pause and
 * keep them busy, fewer pauses are worth a change, which leaves them time for failures.
 */
public final class ChangeTime {
  private static final double LEAST_NANOS = 10e6;
  private static final double MOST_COUNTED_NANOS = 150e6;
  private static final double MEMORY_NANOS = 3e9;

  /** Many streams change together, and each must not outweigh all earlier times. */
  private static final double WEIGHT = 1.0 / 32;

  private final NodeClock clock;
  private double meanNanos;
  private long timedNanos;

  public ChangeTime(NodeClock clock) {
    this.clock = clock;
  }

  public long nanos() {
    return (long) Math.max(LEAST_NANOS, fadedNanos());
  }

  void onAnswered(long askedNanos) {
    long tookNanos = clock.turnNanos() - Math.max(askedNanos, clock.runsSinceNanos());
    double before = fadedNanos();
    meanNanos = before + WEIGHT * (Math.min(MOST_COUNTED_NANOS, (double) tookNanos) - before);
    timedNanos = clock.turnNanos();
  }

  private double fadedNanos() {
    double ageNanos = (double) (clock.turnNanos() - timedNanos);
    return meanNanos == 0 ? 0 : meanNanos * MEMORY_NANOS / (MEMORY_NANOS + ageNanos);
  }
}
