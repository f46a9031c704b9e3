package dev.understudy.emulator;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Threads that share out rounds of short tasks. A round ends when its tasks have, not when every
 * thread has shown up, so a thread that the system has set aside holds nobody up. Rounds come
 * thousands of times a second, which is why idle threads spin before they sleep.
 */
final class RoundThreads implements AutoCloseable {
  private static final int SPINS = 2000;
  private static final long NAP_NANOS = 50_000;

  private volatile Round round = new Round(0, task -> {});
  private volatile boolean closed;

  /** The caller of {@link #run} is one of the threads. */
  RoundThreads(int threads) {
    for (int i = 1; i < threads; i++) {
      Thread thread = new Thread(this::serve, "emulator-" + i);
      thread.setDaemon(true);
      thread.start();
    }
  }

  void run(int tasks, IntConsumer task) {
    Round current = new Round(tasks, task);
    round = current;
    current.work();
    for (int spins = 0; current.unfinished.get() > 0; spins++) {
      if (spins < SPINS) {
        Thread.onSpinWait();
      } else {
        LockSupport.parkNanos(NAP_NANOS);
      }
    }
    if (current.failure instanceof Error error) {
      throw error;
    } else if (current.failure instanceof RuntimeException exception) {
      throw exception;
    }
  }

  private void serve() {
    Round last = round;
    int idle = 0;
    while (!closed) {
      Round current = round;
      if (current != last) {
        last = current;
        idle = 0;
        current.work();
      } else if (idle < SPINS) {
        idle++;
        Thread.onSpinWait();
      } else {
        LockSupport.parkNanos(NAP_NANOS);
      }
    }
  }

  @Override
  public void close() {
    closed = true;
  }

  private static final class Round {
    final int tasks;
    final IntConsumer task;
    final AtomicInteger claimed = new AtomicInteger();
    final AtomicInteger unfinished;
    volatile @Nullable Throwable failure;

    Round(int tasks, IntConsumer task) {
      this.tasks = tasks;
      this.task = task;
      unfinished = new AtomicInteger(tasks);
    }

    void work() {
      int done = 0;
      for (int next = claimed.getAndIncrement(); next < tasks; next = claimed.getAndIncrement()) {
        try {
          task.accept(next);
        } catch (RuntimeException | Error thrown) {
          failure = thrown;
        }
        done++;
      }
      unfinished.addAndGet(-done);
    }
  }
}
