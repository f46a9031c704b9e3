package dev.understudy.node.balance;

import java.util.ArrayDeque;

/**
 * The least that calls have lately waited. A node that keeps up has bursts and pauses too, and its
 * queue empties in between. Leading less would not end those, as writes also wait for its acks.
 */
final class StandingQueue {
  private final long spanNanos;

  /** Those that no later one undercuts, so the first is the least. */
  private final ArrayDeque<Sample> rising = new ArrayDeque<>();

  private long latestNanos;

  /** A wait holds until the next is taken, so one pause never fills the span. */
  private record Sample(long waitNanos, long untilNanos) {}

  StandingQueue(long spanNanos) {
    this.spanNanos = spanNanos;
  }

  void add(long waitNanos, long now) {
    while (!rising.isEmpty() && rising.getLast().waitNanos >= latestNanos) {
      rising.removeLast();
    }
    rising.add(new Sample(latestNanos, now));
    latestNanos = waitNanos;
    while (now - rising.getFirst().untilNanos > spanNanos) {
      rising.removeFirst();
    }
  }

  long nanos() {
    return rising.isEmpty() ? 0 : Math.min(latestNanos, rising.getFirst().waitNanos);
  }
}
