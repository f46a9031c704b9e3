package dev.understudy.node.replica.health;

import dev.understudy.node.link.NodeClock;

/** Whether the writes that this node leads are behind, so that other work should give way. */
public final class WriteDelay {
  public static final long LONG_NANOS = 40_000_000L;

  private final NodeClock clock;
  private long longUntilNanos;

  public WriteDelay(NodeClock clock) {
    this.clock = clock;
  }

  public void onCommit(long waitedNanos) {
    if (waitedNanos > LONG_NANOS) {
      longUntilNanos = clock.turnNanos() + LONG_NANOS;
    }
  }

  public boolean isLong() {
    return clock.turnNanos() < longUntilNanos;
  }
}
