package dev.understudy.state.calls;

import dev.understudy.state.rows.Miss;
import dev.understudy.state.work.WorkQueue;
import java.util.ArrayDeque;

/**
 * Has one worker's fetches of large blocks take turns, by their bytes. Together they would fill the
 * heap, or push one another out of the cache before their calls have run. Small ones pass them. It
 * is for the loop.
 */
final class LargeFetches {
  private final WorkQueue queue;
  private final long roomBytes;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private long takenBytes;

  private record Waiting(Miss miss, Runnable done) {}

  LargeFetches(WorkQueue queue, long roomBytes) {
    this.queue = queue;
    this.roomBytes = roomBytes;
  }

  /** Fetches in its turn. {@link #onResumed} must follow the callback. */
  void fetch(Miss miss, Runnable done) {
    if (miss.largeBytes() == 0) {
      miss.fetch(done);
    } else {
      waiting.add(new Waiting(miss, done));
      startSome();
    }
  }

  /** Its call has been resumed. The room is free once the worker has come that far. */
  void onResumed(Miss miss) {
    if (miss.largeBytes() > 0) {
      queue.add(miss::largeBytes, this::onUsed);
    }
  }

  private void onUsed(int bytes) {
    takenBytes -= bytes;
    startSome();
  }

  private void startSome() {
    while (!waiting.isEmpty()
        && (takenBytes == 0 || takenBytes + waiting.element().miss.largeBytes() <= roomBytes)) {
      Waiting next = waiting.remove();
      takenBytes += next.miss.largeBytes();
      next.miss.fetch(next.done);
    }
  }
}
