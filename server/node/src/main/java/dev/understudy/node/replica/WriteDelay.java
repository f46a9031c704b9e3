package dev.understudy.node.replica;

import dev.understudy.node.link.NodeClock;

/** Whether the writes that this node leads are behind, so that other work should give way. */
final class WriteDelay {
  static final long LONG_NANOS = 40_000_000L;

  private final NodeClock clock;
  private long longUntilNanos;

  WriteDelay(NodeClock clock) {
    this.clock = clock;
  }

  void onCommit(long waitedNanos) {
    if (waitedNanos > LONG_NANOS) {
      longUntilNanos = clock.turnNanos() + LONG_NANOS;
    }
  }

  boolean isLong() {
    return clock.turnNanos() < longUntilNanos;
  }
}
