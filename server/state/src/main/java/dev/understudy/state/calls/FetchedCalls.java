package dev.understudy.state.calls;

import dev.understudy.state.work.WorkQueue;
import java.util.ArrayDeque;

/**
 * One worker's parked calls whose rows have come. Only a few at a time go back to it. So if cold
 * calls are more than it can do, they queue here, where no cached key waits behind them. It is for
 * the loop.
 */
final class FetchedCalls {
  /** Enough to keep the worker busy between two turns of the loop. */
  private static final int LEAST_AT_WORKER = 16;

  private final WorkQueue queue;
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
  private int atWorker;

  FetchedCalls(WorkQueue queue) {
    this.queue = queue;
  }

  /** Takes what will resume such a call. */
  void add(Runnable resume) {
    waiting.add(resume);
    resumeSome();
  }

  void onResumed() {
    atWorker++;
  }

  void onBack() {
    atWorker--;
    resumeSome();
  }

  /** They get a third of a long queue, so that cached keys cannot starve them. */
  private void resumeSome() {
    while (!waiting.isEmpty() && atWorker < LEAST_AT_WORKER + queue.openCalls() / 3) {
      waiting.remove().run();
    }
  }
}
