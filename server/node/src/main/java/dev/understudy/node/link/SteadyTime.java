package dev.understudy.node.link;

/**
 * The wall time by which work falls due, as an offset from the monotonic clock. Such work may
 * delete data for good, so this is a time that most clocks have reached, and reached without a
 * jump.
 */
public final class SteadyTime {
  private static final long LONGEST_STEP_MILLIS = 1000;

  /** The monotonic clock may lose one part in so many. */
  private static final long DRIFT_DIVISOR = 20;

  /** A node that is starting may read heartbeats this late, which makes their clocks look slow. */
  private static final long LONGEST_DELAY_MILLIS = 60_000;

  private long reachedOffset;

  /** The highest offset that no jump has led to. */
  private long trustedOffset;

  private long lastMillis;
  private int mostPeers;

  SteadyTime(long ownOffset, long monotonicMillis) {
    reachedOffset = ownOffset;
    trustedOffset = ownOffset;
    lastMillis = monotonicMillis;
  }

  /**
   * Takes the offset that more than half of the clocks of this node and those peers have reached.
   */
  void onCompared(long reached, int peers, long monotonicMillis) {
    if (peers > 1 && mostPeers <= 1) {
      // For the first time, one wrong clock is outvoted. It may be this node's own.
      trustedOffset = Math.max(reached, Math.min(trustedOffset, reached + LONGEST_DELAY_MILLIS));
    }
    long stepMillis = LONGEST_STEP_MILLIS + (monotonicMillis - lastMillis) / DRIFT_DIVISOR;
    if (reached <= trustedOffset + stepMillis) {
      trustedOffset = Math.max(trustedOffset, reached);
    }
    reachedOffset = reached;
    lastMillis = monotonicMillis;
    mostPeers = Math.max(mostPeers, peers);
  }

  long offsetMillis() {
    return Math.min(reachedOffset, trustedOffset);
  }

  /** Whether it rests on more than this node's own clock. */
  public boolean hasHeardAPeer() {
    return mostPeers > 0;
  }

  /** By how much most clocks have jumped ahead of it. */
  public long jumpedMillis() {
    return reachedOffset - offsetMillis();
  }
}
