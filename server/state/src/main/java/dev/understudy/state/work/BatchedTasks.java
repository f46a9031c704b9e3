package dev.understudy.state.work;

import dev.understudy.state.work.WorkQueue.Task;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that nobody waits for, by track, in the order in which the tracks got their first.
 *
 * <p>A track knows its list only by number. The collector rescans every old object that gains a
 * reference to a new one, which costs far less for one dense array than for thousands of tracks.
 */
final class BatchedTasks {
  private @Nullable Group[] ring = new Group[4];
  private long first = 1;
  private long end = 1;

  /** The lists before this number have waited for long enough. */
  private long ripeEnd;

  private int cost;

  private static final class Group {
    Task oldest;

    /** Null while there is only one, as is usual among thousands of tracks. */
    @Nullable ArrayDeque<Task> later;

    /** A track gains a surplus only by a call, before which its list is released. */
    final boolean isBehindSurplus;

    Group(Track track, Task task) {
      oldest = task;
      isBehindSurplus = track.hasSurplus();
    }

    void add(Task task) {
      later = later == null ? new ArrayDeque<>(3) : later;
      later.add(task);
    }

    /** Moves on to the next task, if there is one. */
    boolean advance() {
      if (later == null || later.isEmpty()) {
        return false;
      }
      oldest = later.remove();
      return true;
    }
  }

  /** The sum of the tasks' costs. */
  int cost() {
    return cost;
  }

  void add(Track track, Task task) {
    Group group = groupOf(track);
    if (group == null) {
      if (end - first == ring.length) {
        grow();
      }
      track.gatheredAt = end++;
      ring[slot(track.gatheredAt)] = new Group(track, task);
    } else {
      group.add(task);
    }
    cost += task.cost();
  }

  private @Nullable Group groupOf(Track track) {
    return track.gatheredAt < first ? null : ring[slot(track.gatheredAt)];
  }

  void ripenAll() {
    ripeEnd = end;
  }

  boolean hasRipe() {
    return first < ripeEnd;
  }

  /**
   * Gives up about so much of the tasks that have waited longest, which must be ripe. Their track
   * has left the processor's cache by now, so those that need not ask it go to the second taker.
   */
  void releaseOldest(int wantedCost, Consumer<Task> ifHeld, Consumer<Task> ifFree) {
    Group group = Objects.requireNonNull(ring[slot(first)]);
    release(first, group, wantedCost, group.isBehindSurplus ? ifHeld : ifFree);
  }

  /** Reads so many of the oldest lists into the processor's cache. The caller must keep the sum. */
  int warmOldest(int count) {
    int sum = 0;
    for (long number = first; number < Math.min(ripeEnd, first + count); number++) {
      Group group = ring[slot(number)];
      sum += group == null ? 0 : group.oldest.cost();
    }
    return sum;
  }

  /** Gives up a track's tasks, if it has any. */
  void release(Track track, Consumer<Task> taker) {
    Group group = groupOf(track);
    if (group != null) {
      release(track.gatheredAt, group, Integer.MAX_VALUE, taker);
    }
  }

  private void release(long number, Group group, int wantedCost, Consumer<Task> taker) {
    int taken = 0;
    boolean hasMore;
    do {
      taken += group.oldest.cost();
      taker.accept(group.oldest);
      hasMore = group.advance();
    } while (hasMore && taken < wantedCost);
    cost -= taken;
    if (!hasMore) {
      ring[slot(number)] = null;
    }
    while (first < end && ring[slot(first)] == null) {
      first++;
    }
  }

  private void grow() {
    @Nullable Group[] longer = new Group[2 * ring.length];
    for (long number = first; number < end; number++) {
      longer[(int) number & (longer.length - 1)] = ring[slot(number)];
    }
    ring = longer;
  }

  private int slot(long number) {
    return (int) number & (ring.length - 1);
  }
}
