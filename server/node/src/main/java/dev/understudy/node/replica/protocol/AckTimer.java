package dev.understudy.node.replica.protocol;

import dev.understudy.node.link.Lateness;
import dev.understudy.node.link.NodeClock;

/**
 * Times one entry at a time on its way to a follower. Its ack is late once it has taken twice as
 * long as another follower's, and a margin. So a load that slows all alike makes none late.
 */
final class AckTimer {
  private static final long MARGIN_NANOS = 10_000_000;
  private static final long NEVER = Long.MAX_VALUE;

  private final Lateness lateness;
  private final NodeClock clock;

  /** The entry that is timed, or 0. */
  private long index;

  private long sentNanos;
  private long dueNanos = NEVER;
  private long lastSentIndex;
  private long lastSentNanos;
  private long tookNanos;
  private boolean wasLate;

  AckTimer(Lateness lateness, NodeClock clock) {
    this.lateness = lateness;
    this.clock = clock;
  }

  void onSent(long throughIndex) {
    lastSentIndex = throughIndex;
    lastSentNanos = clock.turnNanos();
    if (index == 0) {
      timeLastSent();
    }
  }

  private void timeLastSent() {
    index = lastSentIndex;
    sentNanos = lastSentNanos;
  }

  void onOtherAck(long ackedIndex, AckTimer other) {
    if (index != 0 && ackedIndex >= index) {
      long ownNanos = lateness.quickestNanos() == NEVER ? 0 : lateness.quickestNanos();
      dueNanos = Math.min(dueNanos, clock.turnNanos() + other.tookNanos + ownNanos + MARGIN_NANOS);
    }
  }

  /** Returns whether another entry is timed from now on. */
  boolean onAck(long ackedIndex) {
    if (index == 0 || ackedIndex < index) {
      return false;
    }
    long now = clock.turnNanos();
    long lateNanos = lateNanos();
    tookNanos = now - sentNanos;
    lateness.onAck(tookNanos);
    if (lateNanos > 0) {
      lateness.onLateAck(now - lateNanos, now);
    }
    cancel();
    if (ackedIndex < lastSentIndex) {
      wasLate = lateNanos > 0;
      timeLastSent();
    }
    return index != 0;
  }

  void cancel() {
    index = 0;
    dueNanos = NEVER;
    wasLate = false;
  }

  /** An ack may have lain unread while this node was paused. */
  long lateNanos() {
    return dueNanos == NEVER
        ? 0
        : Math.max(0, clock.turnNanos() - Math.max(dueNanos, clock.runsSinceNanos()));
  }

  /** Whether its latest ack was on time, or left nothing to wait for. */
  boolean isPrompt() {
    return !wasLate && lateNanos() == 0;
  }
}
