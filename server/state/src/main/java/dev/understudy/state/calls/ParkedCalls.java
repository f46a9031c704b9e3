package dev.understudy.state.calls;

import dev.understudy.state.rows.Miss;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One partition's calls that wait for the disk, and the later ones of their {@link Line}s. Such a
 * call has changed nothing and answered nothing, so to the partition it is one that arrives later,
 * and all others pass it. See journal/cold-keys.md. It is for the loop.
 */
final class ParkedCalls {
  /** What holding a call costs beyond its command. */
  private static final long CALL_BYTES = 256;

  /** Beyond this a line's next miss begins anew, since merges keep replacing its blocks. */
  private static final int MOST_SHARED_BYTES = 256 << 10;

  private final StoreCalls calls;
  private final CallHost shared;
  private final Map<Line, Queue> queues = new LinkedHashMap<>();

  /** The calls of one line. */
  final class Queue {
    private final Line line;
    private final ArrayDeque<CallJob> waiting = new ArrayDeque<>(1);

    /** Those that the worker has sent back, which are older than all that wait. */
    private final List<CallJob> sentBack = new ArrayList<>(1);

    /** How many fetches, resumed calls and tasks of the worker's have yet to end. */
    private int awaited;

    /** It doubles until a call misses, so no more are sent back than have run. */
    private int resumedTogether;

    /** The line's latest miss, whose blocks its later calls will most likely need too. */
    private @Nullable Miss fetched;

    private Queue(Line line) {
      this.line = line;
    }

    void onAwaited() {
      if (--awaited > 0 || !equals(queues.get(line))) {
        return;
      }
      for (int i = sentBack.size() - 1; i >= 0; i--) {
        waiting.addFirst(sentBack.get(i));
      }
      sentBack.clear();
      for (int left = resumedTogether; !waiting.isEmpty() && (left > 0 || awaited == 0); left--) {
        awaited += resume(waiting.remove(), this) ? 1 : 0;
      }
      resumedTogether *= 2;
      if (waiting.isEmpty()) {
        queues.remove(line, this);
      }
    }
  }

  ParkedCalls(StoreCalls calls) {
    this.calls = calls;
    shared = calls.shared;
  }

  /** Returns whether a new call waits here, and so is not to go to the worker now. */
  boolean holds(CallJob job) {
    Queue queue = queues.isEmpty() || !job.mayBeParked() ? null : queues.get(job.line());
    if (queue == null) {
      return false;
    } else if (job.isRefusedForParking()) {
      job.onLate();
      return false;
    }
    shared.host.env().reached("a call waits behind one that waits for the disk");
    job.beginWaitForDisk();
    fetchAhead(job);
    queue.waiting.add(job);
    park(job);
    job.queueStandIn();
    return true;
  }

  /** Takes a call that the worker has not completed: for that miss, or else for an earlier one. */
  void onSentBack(CallJob job, @Nullable Miss miss) {
    Queue queue =
        miss == null ? queues.get(job.line()) : queues.computeIfAbsent(job.line(), Queue::new);
    if (queue == null) {
      // That one was abandoned.
      job.onAbandoned();
      return;
    }
    if (miss == null) {
      fetchAhead(job);
    }
    queue.sentBack.add(job);
    park(job);
    job.giveStandIn();
    if (miss != null) {
      queue.resumedTogether = 1;
      queue.awaited += 2;
      shared.largeFetches.fetch(
          miss,
          () -> {
            job.endWaitForDisk();
            shared.fetched.add(() -> onFetched(job, miss, queue));
          });
      // No more of the line's calls are sent from now on, so this task follows the last of them.
      Runner by = job.by;
      shared.queue.add(calls.track, () -> by.reopen(queue.line), unused -> queue.onAwaited());
    }
  }

  /** Timers, messages and jobs run in order, so their keys would be read one after the other. */
  private void fetchAhead(CallJob job) {
    if (job.parkedBytes == 0 && job.line().equals(Line.SYSTEM)) {
      calls.backing.fetchAhead(job.likelyGroup());
    }
  }

  private void onFetched(CallJob job, Miss miss, Queue queue) {
    shared.countParked(job.line(), -CallHost.FETCH_BYTES);
    job.onFetched(miss);
    queue.fetched = miss.heldBytes() < MOST_SHARED_BYTES ? miss : null;
    queue.onAwaited();
    shared.largeFetches.onResumed(miss);
  }

  private void park(CallJob job) {
    job.parkedBytes = CALL_BYTES + job.request.length() + job.fetchedBytes();
    shared.countParked(job.line(), job.parkedBytes);
    job.onParked();
  }

  private boolean resume(CallJob job, Queue from) {
    shared.countParked(job.line(), -job.parkedBytes);
    boolean isResumed = job.tryResume(from, from.fetched);
    if (isResumed) {
      shared.fetched.onResumed();
    }
    return isResumed;
  }

  /** The term has ended, and none of them will run. */
  void abandon() {
    List<CallJob> all = new ArrayList<>();
    for (Queue queue : queues.values()) {
      all.addAll(queue.sentBack);
      all.addAll(queue.waiting);
      queue.waiting.clear();
    }
    queues.clear();
    for (CallJob job : all) {
      shared.host.env().reached("a term ends while a call waits for the disk");
      shared.countParked(job.line(), -job.parkedBytes);
      job.onAbandoned();
    }
  }
}
