package dev.understudy.state.work;

import dev.understudy.state.work.WorkQueue.Task;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that nobody waits for, by track, in the order in which the tracks got their first.
 *
 * <p>A track knows its list only by number. The collector rescans every old object that gains a
 * reference to a new one, which costs far less for one dense array than for thousands of tracks.
 */
final class Gathering {
  private @Nullable Group[] ring = new Group[4];
  private long first = 1;
  private long end = 1;

  /** The lists before this number have waited for long enough. */
  private long ripeEnd;

  private int cost;

  private static final class Group {
    final List<Task> tasks = new ArrayList<>(2);

    /** A track gains a surplus only by a call, before which its list is released. */
    final boolean isBehindSurplus;

    int cost;

    Group(Track track) {
      isBehindSurplus = track.hasSurplus();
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
      group = new Group(track);
      track.gatheredAt = end++;
      ring[slot(track.gatheredAt)] = group;
    }
    group.tasks.add(task);
    group.cost += task.cost();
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
    Consumer<Task> taker = group.isBehindSurplus ? ifHeld : ifFree;
    int count = group.cost <= wantedCost ? group.tasks.size() : 0;
    int taken = 0;
    while (taken < wantedCost && count < group.tasks.size()) {
      taken += group.tasks.get(count++).cost();
    }
    if (count == group.tasks.size()) {
      release(first, group, taker);
    } else {
      cost -= taken;
      group.cost -= taken;
      group.tasks.subList(0, count).forEach(taker);
      group.tasks.subList(0, count).clear();
    }
  }

  /** Gives up a track's tasks, if it has any. */
  void release(Track track, Consumer<Task> taker) {
    Group group = groupOf(track);
    if (group != null) {
      release(track.gatheredAt, group, taker);
    }
  }

  private void release(long number, Group group, Consumer<Task> taker) {
    ring[slot(number)] = null;
    cost -= group.cost;
    while (first < end && ring[slot(first)] == null) {
      first++;
    }
    group.tasks.forEach(taker);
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
