package dev.understudy.node.replica.protocol;

import dev.understudy.node.link.Lateness;
import dev.understudy.node.link.NodeClock;

/**
 * Times one entry at a time on its way to a follower. Its ack is late once it has taken longer than
 * another follower's do now and then, and twice as long as that one's did this time. So a load that
 * slows all alike makes none late.
 */
final class AckTimer {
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

  /** What the acks of another follower usually take, or 0 if none has come. */
  private long othersNanos;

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
    othersNanos = other.lateness.usualNanos();
    if (index != 0 && ackedIndex >= index) {
      long soonestNanos =
          Math.max(sentNanos + other.lateness.tailNanos(), clock.turnNanos() + other.tookNanos);
      dueNanos =
          Math.min(dueNanos, soonestNanos + lateness.quickestNanos() + lateness.excusedNanos());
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
    lateness.onAck(tookNanos, othersNanos, now);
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

  /** Whether its latest ack was on time, and the next is not overdue by anyone's measure. */
  boolean isPrompt() {
    return !wasLate
        && lateNanos() == 0
        && (index == 0 || clock.turnNanos() - sentNanos < lateness.tailNanos());
  }
}
