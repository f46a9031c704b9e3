package dev.understudy.state.runs;

import dev.understudy.service.rows.RowLimits;
import dev.understudy.state.calls.Request;
import dev.understudy.state.calls.StoreJob;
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

  /** Often only some calls of a method ascend, so that guess is kept for so long a queue. */
  private static final int BACKLOG_TASKS = 16;

  /** Only a method of the service gets as far as a miss, so they are few. */
  private final Map<Integer, Habit> habits = new HashMap<>();

  private static final class Habit {
    byte @Nullable [] firstKey;
    boolean ascends;
    boolean descends;
  }

  /** Takes a partition's parked tasks, of which the first is the call that has missed. */
  void extend(ColdRead coldRead, List<Task> parked) {
    StoreJob missed = (StoreJob) parked.get(0);
    if (methodOf(missed) == null || !coldRead.group.isNamed(missed.likelyGroup())) {
      return;
    }
    Habit learnt = habits.computeIfAbsent(methodOf(missed), any -> new Habit());
    learnt.firstKey = coldRead.firstKey == null ? learnt.firstKey : coldRead.firstKey;
    learnt.descends |= coldRead.step < 0;
    learnt.ascends |= coldRead.step > 0;
    boolean isBehind = parked.size() >= BACKLOG_TASKS;
    expect(coldRead, missed, isBehind);
    for (Task task : parked.subList(1, Math.min(MOST_TASKS, parked.size()))) {
      if (task.isCall() && task instanceof StoreJob job) {
        expect(coldRead, job, isBehind);
      }
    }
  }

  private void expect(ColdRead coldRead, StoreJob job, boolean isBehind) {
    Habit habit = habits.get(methodOf(job));
    if (habit == null) {
      return;
    }
    boolean ascends = habit.ascends && isBehind;
    int reads = (habit.firstKey == null ? 0 : 1) + (ascends ? 1 : 0) + (habit.descends ? 1 : 0);
    byte[] name = reads > job.guessedReads ? job.likelyGroup() : null;
    if (name != null && name.length <= RowLimits.MAX_KEY_BYTES) {
      job.guessedReads = (byte) reads;
      coldRead.expect(name, habit.firstKey, ascends, habit.descends);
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
