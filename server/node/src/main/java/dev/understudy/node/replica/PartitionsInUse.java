package dev.understudy.node.replica;

import dev.understudy.env.Work;
import dev.understudy.node.replica.due.SystemWork;
import dev.understudy.protocol.PartitionRanges;
import dev.understudy.state.PartitionCalls;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Those partitions of a {@link LedStream} that are on the heap. A call brings one into use. A sweep
 * lets the idle ones rest, as a few numbers each, and wakes those that have something to do.
 */
final class PartitionsInUse {
  /** What waking a partition takes of a sweep's budget, where letting one rest takes 1. */
  static final int WAKING_COST = 32;

  /** Waking costs about as much as a write, and what rests leaves old garbage. */
  private static final byte IDLE_SWEEPS = 60;

  /** A partition is woken so long before its time, which is more than lies between two sweeps. */
  private static final long AHEAD_MILLIS = 3000;

  private final LedStream stream;
  private final Replicas node;
  private final PartitionRanges numbers;

  // These are by a partition's place in the stream.
  private final @Nullable PartitionInStream[] used;
  private final byte[] sweepsLeft;

  /** See {@link SystemWork#idleUntilMillis}. It is 0 until a partition has been looked at. */
  private final long[] idleUntilMillis;

  /** 0 unless it has been used in this term. */
  private final long[] lastNumberedMillis;

  private final BitSet opened = new BitSet();
  private final BitSet withoutIds = new BitSet();

  private int idWindowMillis;
  private boolean isShortOfIdRoom;

  /** The stream's entry through which the state must be applied to show all that rests. */
  private long restedAtIndex;

  // The sweep that is under way, if the place is within the stream.
  private int place;
  private boolean freesIds;
  private boolean isHasty;

  PartitionsInUse(LedStream stream, PartitionRanges numbers) {
    this.stream = stream;
    this.numbers = numbers;
    node = stream.node;
    used = new PartitionInStream[numbers.size()];
    sweepsLeft = new byte[used.length];
    idleUntilMillis = new long[used.length];
    lastNumberedMillis = new long[used.length];
    idWindowMillis = node.parts.state().idWindowMillis();
    place = used.length;
  }

  /** Null if it is not of this stream. */
  @Nullable PartitionInStream use(int partition) {
    int at = numbers.indexOf(partition);
    if (at < 0) {
      return null;
    }
    sweepsLeft[at] = IDLE_SWEEPS;
    PartitionInStream found = used[at];
    return found == null ? wake(at, node.parts.state().inStream(partition), partition) : found;
  }

  private PartitionInStream wake(int at, PartitionCalls.InStream state, int partition) {
    long untilMillis = isBlank(state) ? SystemWork.NEVER : idleUntilMillis[at];
    PartitionInStream woken = new PartitionInStream(stream, partition, state, untilMillis);
    node.parts.env().did(Work.PARTITION_USE);
    used[at] = woken;
    woken.writes.resume(
        new Writes.Numbering(
            lastNumberedMillis(at), idWindowMillis, opened.get(at), !withoutIds.get(at)));
    if (stream.hasBegunServing()) {
      woken.onApplied();
    }
    return woken;
  }

  private long lastNumberedMillis(int at) {
    return Math.max(lastNumberedMillis[at], stream.leadingSinceNanos() / 1_000_000);
  }

  /** Whether nothing has ever been written to it. */
  private boolean isBlank(PartitionCalls state) {
    return state.appliedIndex() == 0 && stream.hasEarlierTerms() && state.canRunAfter(0);
  }

  Stream<PartitionInStream> all() {
    return Arrays.stream(used).filter(Objects::nonNull);
  }

  long restedAtIndex() {
    return restedAtIndex;
  }

  /** Adds those that are not in use, and are known to have nothing to do now. */
  void addResting(BitSet partitions) {
    for (PartitionRanges.Run run : numbers.runs()) {
      for (int i = 0; i < run.count(); i++) {
        if (used[run.before() + i] == null && idleUntilMillis[run.before() + i] != 0) {
          partitions.set(run.first() + i);
        }
      }
    }
  }

  /** There is a new kind of work, for which each partition must be looked at. */
  void forgetIdleTimes() {
    Arrays.fill(idleUntilMillis, 0);
  }

  void setIdWindow(int millis) {
    isShortOfIdRoom = true;
    if (millis != idWindowMillis) {
      idWindowMillis = millis;
      // The next opening of each will bring it.
      opened.clear();
    }
  }

  /** A hasty one lets a partition rest however recently it was called. */
  void beginSweep(boolean hasty) {
    place = 0;
    isHasty = hasty;
    freesIds = isShortOfIdRoom;
    isShortOfIdRoom = false;
  }

  boolean isSweeping() {
    return place < used.length;
  }

  /** Goes on until the budget is spent, and returns what is left of it. */
  int sweep(int budget) {
    long soonMillis = node.parts.clock().steadyMillis() + AHEAD_MILLIS;
    long oldMillis = node.parts.clock().turnNanos() / 1_000_000 - idWindowMillis;
    boolean wakes = stream.mayWake();
    boolean mayHaveWork = node.hasOwnWork() || stream.primary.replica.config().forcedAt() != 0;
    int left = budget;
    for (; left > 0 && isSweeping(); place++) {
      PartitionInStream partition = used[place];
      if (partition != null) {
        left -= review(place, partition, soonMillis);
      } else if (wakes) {
        boolean hasOldIds =
            freesIds && !withoutIds.get(place) && lastNumberedMillis(place) < oldMillis;
        if (hasOldIds || (mayHaveWork && idleUntilMillis[place] <= soonMillis)) {
          left -= visit(place, hasOldIds);
        }
      }
    }
    return left;
  }

  private int visit(int at, boolean hasOldIds) {
    int partition = numbers.at(at);
    PartitionCalls.InStream state = node.parts.state().inStream(partition);
    boolean isBlank = isBlank(state);
    if (stream.awaitsOpening(state) || (!isBlank && (hasOldIds || node.hasOwnWork()))) {
      sweepsLeft[at] = 0;
      PartitionInStream woken = wake(at, state, partition);
      if (hasOldIds) {
        woken.writes.trySetIdWindow(idWindowMillis);
      }
      return WAKING_COST;
    }
    node.parts.env().did(Work.PARTITION_LOOK);
    idleUntilMillis[at] = SystemWork.NEVER;
    withoutIds.set(at, isBlank || withoutIds.get(at));
    return 1;
  }

  private int review(int at, PartitionInStream partition, long soonMillis) {
    if (freesIds && partition.writes.wouldSetIdWindow(idWindowMillis)) {
      partition.writes.trySetIdWindow(idWindowMillis);
      // It may have failed, and the window may be the usual one again by the next sweep.
      isShortOfIdRoom |= partition.writes.wouldSetIdWindow(idWindowMillis);
      return WAKING_COST / 4;
    } else if (sweepsLeft[at] > 0 && !isHasty) {
      sweepsLeft[at]--;
      return 0;
    }
    long untilMillis = partition.idleUntilMillis();
    if (untilMillis > soonMillis + AHEAD_MILLIS) {
      rest(at, partition, untilMillis);
    }
    return 1;
  }

  private void rest(int at, PartitionInStream partition, long untilMillis) {
    node.parts.env().reached("a partition of a stream rests");
    Writes.Numbering numbering = partition.writes.rest();
    lastNumberedMillis[at] = numbering.lastMillis();
    opened.set(at, numbering.isOpened() && numbering.idWindowMillis() == idWindowMillis);
    withoutIds.set(at, !numbering.mayHoldIds());
    idleUntilMillis[at] = untilMillis;
    restedAtIndex = stream.primary.replica.state.appliedIndex();
    used[at] = null;
  }
}
