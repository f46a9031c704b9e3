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

  private record Group(Track track, List<Task> tasks) {}

  /** The sum of the tasks' costs. */
  int cost() {
    return cost;
  }

  void add(Track track, Task task) {
    if (track.gatheredAt == 0) {
      if (end - first == ring.length) {
        grow();
      }
      track.gatheredAt = end++;
      ring[slot(track.gatheredAt)] = new Group(track, new ArrayList<>(2));
    }
    Objects.requireNonNull(ring[slot(track.gatheredAt)]).tasks.add(task);
    track.gatheredCost += task.cost();
    cost += task.cost();
  }

  void ripenAll() {
    ripeEnd = end;
  }

  boolean hasRipe() {
    return first < ripeEnd;
  }

  /** Gives up about so much of the tasks that have waited longest, which must be ripe. */
  void releaseOldest(int wantedCost, Consumer<Task> taker) {
    Group group = Objects.requireNonNull(ring[slot(first)]);
    int count = 0;
    int taken = 0;
    while (taken < wantedCost && count < group.tasks.size()) {
      taken += group.tasks.get(count++).cost();
    }
    if (count == group.tasks.size()) {
      release(group.track, taker);
    } else {
      cost -= taken;
      group.track.gatheredCost -= taken;
      group.tasks.subList(0, count).forEach(taker);
      group.tasks.subList(0, count).clear();
    }
  }

  /** Gives up a track's tasks, if it has any. */
  void release(Track track, Consumer<Task> taker) {
    if (track.gatheredAt == 0) {
      return;
    }
    Group group = Objects.requireNonNull(ring[slot(track.gatheredAt)]);
    ring[slot(track.gatheredAt)] = null;
    cost -= track.gatheredCost;
    track.gatheredAt = 0;
    track.gatheredCost = 0;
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
