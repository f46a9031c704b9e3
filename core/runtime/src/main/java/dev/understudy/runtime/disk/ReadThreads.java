package dev.understudy.runtime.disk;

import dev.understudy.runtime.Worker;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * Threads for reads that wait for the disk. Each starts only when those before it are busy, and the
 * first takes the reads of any that cannot start.
 */
public final class ReadThreads implements Executor {
  /** Enough to keep a solid-state disk busy. */
  private static final int COUNT = 64;

  private final List<Worker> threads;
  private final AtomicIntegerArray unfinished = new AtomicIntegerArray(COUNT);

  public ReadThreads(String name) {
    threads = IntStream.range(0, COUNT).mapToObj(number -> new Worker(name + number)).toList();
  }

  @Override
  public void execute(Runnable read) {
    int wanted = leastBusy();
    int chosen = threads.get(wanted).tryStart() ? wanted : 0;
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
    for (int other = 1; other < COUNT && unfinished.get(least) > 0; other++) {
      least = unfinished.get(other) < unfinished.get(least) ? other : least;
    }
    return least;
  }

  /** As {@link Worker#diskWaitNanos}. */
  public long diskWaitNanos(long nowNanos) {
    return threads.stream().mapToLong(thread -> thread.diskWaitNanos(nowNanos)).max().orElse(0);
  }

  public void shutdown() {
    threads.forEach(Worker::shutdown);
  }
}
