package dev.understudy.runtime;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/** Threads for reads that wait for the disk. Each starts only when those before it are busy. */
final class Readers implements Executor {
  /** Enough to keep a solid-state disk busy. */
  private static final int COUNT = 16;

  private final List<Worker> threads;
  private final AtomicIntegerArray unfinished = new AtomicIntegerArray(COUNT);

  Readers(String name) {
    threads = IntStream.range(0, COUNT).mapToObj(number -> new Worker(name + number)).toList();
  }

  @Override
  public void execute(Runnable read) {
    int chosen = leastBusy();
    unfinished.incrementAndGet(chosen);
    threads
        .get(chosen)
        .execute(
            () -> {
              read.run();
              unfinished.decrementAndGet(chosen);
            });
  }

  private int leastBusy() {
    int least = 0;
    for (int other = 1; other < COUNT; other++) {
      least = unfinished.get(other) < unfinished.get(least) ? other : least;
    }
    return least;
  }

  /** As {@link Worker#diskWaitNanos}. */
  long diskWaitNanos(long nowNanos) {
    return threads.stream().mapToLong(thread -> thread.diskWaitNanos(nowNanos)).max().orElse(0);
  }

  void shutdown() {
    threads.forEach(Worker::shutdown);
  }
}
