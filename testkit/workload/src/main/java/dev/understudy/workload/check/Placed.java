package dev.understudy.workload.check;

import java.util.BitSet;

/** The requests of a timeline that a search has put in order. Its size follows those still open. */
final class Placed {
  private final Timeline timeline;

  /** Every request below this one is placed. */
  private int base;

  private BitSet bits;

  /** So many requests, in the order of their ends, are placed. */
  private int ended;

  private long lastEnd = Long.MIN_VALUE;

  Placed(Timeline timeline) {
    this.timeline = timeline;
    bits = new BitSet(0);
  }

  Placed(Placed other) {
    timeline = other.timeline;
    int shift = other.bits.nextClearBit(0) / Long.SIZE * Long.SIZE;
    base = other.base + shift;
    bits = other.bits.get(shift, Math.max(shift, other.bits.length()));
    ended = other.ended;
    lastEnd = other.lastEnd;
  }

  boolean has(int request) {
    return request < base || bits.get(request - base);
  }

  void add(int request) {
    bits.set(request - base);
    lastEnd = Math.max(lastEnd, timeline.ends[request]);
    while (ended < timeline.byEnd.length && has(timeline.byEnd[ended])) {
      ended++;
    }
  }

  /** The first request from this one on that is not placed and began by the deadline, or -1. */
  int next(int from, long deadline) {
    int request = base + bits.nextClearBit(Math.max(0, from - base));
    return request < timeline.starts.length && timeline.starts[request] <= deadline ? request : -1;
  }

  /** The unplaced request that ended first, or -1. */
  int mostUrgent() {
    return ended < timeline.byEnd.length ? timeline.byEnd[ended] : -1;
  }

  /** Nothing that began after this time can be placed next. */
  long deadline() {
    return ended < timeline.byEnd.length ? timeline.ends[timeline.byEnd[ended]] : Timeline.OPEN;
  }

  /** The latest end among the placed requests. */
  long lastEnd() {
    return lastEnd;
  }

  boolean hasAll(Placed other) {
    for (int request = next(0, Timeline.OPEN);
        request >= 0 && request < other.limit();
        request = next(request + 1, Timeline.OPEN)) {
      if (other.has(request)) {
        return false;
      }
    }
    return true;
  }

  /** One above the highest placed request. */
  int limit() {
    return base + bits.length();
  }
}
