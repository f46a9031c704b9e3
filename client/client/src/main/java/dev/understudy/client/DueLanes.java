package dev.understudy.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The lanes that a tick must look at: those that have changed, and those whose rest is over. In a
 * backlog nearly every partition has a lane, and nearly all of them only wait.
 */
final class DueLanes {
  /** Rests that end within the same 8 ms end together, at the start of those. */
  private static final int SLOT_BITS = 23;

  /** A rest is reckoned from the usual time of an answer, which may fall meanwhile. */
  private static final long LONGEST_REST_NANOS = 250_000_000;

  private static final long AWAKE = Long.MIN_VALUE;

  /** A lane that is woken early leaves its entry behind, which its own slot then belies. */
  private final TreeMap<Long, List<Lane>> restingBySlot = new TreeMap<>();

  private List<Lane> awake = new ArrayList<>();

  private final QuietLanes quiet = new QuietLanes();

  /** Leaves a new lane alone, whose call has just been sent. */
  void restQuietly(Lane lane, long now) {
    quiet.add(lane, now);
  }

  /** A quiet lane has ended with its call. */
  void forget(Lane lane) {
    quiet.remove(lane);
  }

  /** Wakes the quiet lanes whose calls were sent by that time. */
  void wakeQuiet(long sentByNanos) {
    for (Lane lane; (lane = quiet.oldestBy(sentByNanos)) != null; ) {
      wake(lane);
    }
  }

  void wake(Lane lane) {
    if (lane.agendaSlot != AWAKE) {
      quiet.remove(lane);
      lane.agendaSlot = AWAKE;
      awake.add(lane);
    }
  }

  /** Leaves a lane that was just taken alone until that time, unless it changes. */
  void rest(Lane lane, long untilNanos, long now) {
    if (untilNanos <= now) {
      awake.add(lane);
    } else {
      lane.agendaSlot = Math.min(untilNanos, now + LONGEST_REST_NANOS) >> SLOT_BITS;
      restingBySlot.computeIfAbsent(lane.agendaSlot, slot -> new ArrayList<>()).add(lane);
    }
  }

  /**
   * Takes the lanes that are due by that time. Each must be given its {@link #rest}, or dropped.
   */
  List<Lane> take(long byNanos) {
    while (!restingBySlot.isEmpty() && restingBySlot.firstKey() <= byNanos >> SLOT_BITS) {
      Map.Entry<Long, List<Lane>> ended = restingBySlot.pollFirstEntry();
      long slot = ended.getKey();
      for (Lane lane : ended.getValue()) {
        if (lane.agendaSlot == slot) {
          wake(lane);
        }
      }
    }
    List<Lane> due = awake;
    awake = new ArrayList<>(due.size());
    return due;
  }
}
