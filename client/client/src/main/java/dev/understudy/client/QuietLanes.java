package dev.understudy.client;

import org.jspecify.annotations.Nullable;

/**
 * The lanes to which nothing has happened but that their one call was sent, in that order. With
 * many partitions nearly every call has such a lane, and is answered in time. It then leaves an
 * empty place here, and no tick ever touches it.
 */
final class QuietLanes {
  static final int NOWHERE = -1;

  /** The oldest are woken at this age, however slow answers are. */
  static final long LONGEST_NANOS = 250_000_000;

  private @Nullable Lane[] ring = new Lane[16];
  private long[] sentNanos = new long[16];
  private int first;
  private int size;

  void add(Lane lane, long now) {
    if (size == ring.length) {
      makeRoom();
    }
    put(lane, now);
  }

  private void put(Lane lane, long nanos) {
    lane.quietPlace = (first + size++) & (ring.length - 1);
    ring[lane.quietPlace] = lane;
    sentNanos[lane.quietPlace] = nanos;
  }

  private void makeRoom() {
    @Nullable Lane[] lanes = ring;
    long[] nanos = sentNanos;
    int from = first;
    ring = new Lane[2 * lanes.length];
    sentNanos = new long[ring.length];
    first = 0;
    size = 0;
    for (int at = 0; at < lanes.length; at++) {
      int place = (from + at) & (lanes.length - 1);
      Lane lane = lanes[place];
      if (lane != null) {
        put(lane, nanos[place]);
      }
    }
  }

  void remove(Lane lane) {
    if (lane.quietPlace != NOWHERE) {
      ring[lane.quietPlace] = null;
      lane.quietPlace = NOWHERE;
    }
    while (size > 0 && ring[first] == null) {
      first = (first + 1) & (ring.length - 1);
      size--;
    }
  }

  /** The oldest, if its call was sent by that time. */
  @Nullable Lane oldestBy(long nanos) {
    return size > 0 && sentNanos[first] <= nanos ? ring[first] : null;
  }
}
