package dev.understudy.state.runs;

import dev.understudy.state.calls.Request;
import dev.understudy.state.calls.StoreJob;
import dev.understudy.state.rows.GuardedStore;
import dev.understudy.state.work.WorkQueue.Task;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Has one call's fetch also bring what the calls behind it will probably read. A partition waits
 * for one fetch at a time, so it would otherwise pay a round trip for each of them.
 *
 * <p>A call's group is guessed from its key, and its rows from what calls of that method have
 * missed in theirs. A wrong guess only wastes time. It belongs to the worker.
 */
final class LookAhead {
  private static final int MOST_TASKS = 256;

  /** Only a method of the service gets as far as a miss, so they are few. */
  private final Map<Integer, Habit> habits = new HashMap<>();

  private static final class Habit {
    byte @Nullable [] firstKey;
    boolean descends;
  }

  /** Takes a partition's parked tasks, of which the first is the call that has missed. */
  void extend(Fetch fetch, List<Task> parked) {
    StoreJob missed = (StoreJob) parked.get(0);
    if (methodOf(missed) == null || !fetch.group.isNamed(missed.likelyGroup())) {
      return;
    }
    Habit learnt = habits.computeIfAbsent(methodOf(missed), any -> new Habit());
    learnt.firstKey = fetch.firstKey == null ? learnt.firstKey : fetch.firstKey;
    learnt.descends |= fetch.descends;
    expect(fetch, missed);
    for (Task task : parked.subList(1, Math.min(MOST_TASKS, parked.size()))) {
      if (task.isCall() && task instanceof StoreJob job && !job.isGuessedFor) {
        expect(fetch, job);
      }
    }
  }

  private void expect(Fetch fetch, StoreJob job) {
    Habit habit = habits.get(methodOf(job));
    byte[] name = job.likelyGroup();
    if (habit != null && name.length <= GuardedStore.MAX_KEY_BYTES) {
      job.isGuessedFor = true;
      fetch.expect(name, habit.firstKey, habit.descends);
    }
  }

  /** Null for what has no call of the service. */
  private static @Nullable Integer methodOf(StoreJob job) {
    Request request = job.request();
    if (request == null || request.length() == 0) {
      return null;
    }
    int end = request.offset() + Math.min(Integer.BYTES, request.length());
    return Arrays.hashCode(Arrays.copyOfRange(request.bytes(), request.offset(), end));
  }
}
