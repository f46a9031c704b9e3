package dev.understudy.runtime.disk;

import dev.understudy.runtime.Worker;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Threads for reads that wait for the disk. One is woken at a time, and wakes the next if reads
 * still wait. So a burst costs the loop one wake-up, and a quick disk is served by few threads.
 */
public final class ReadThreads implements Executor {
  /** Enough to keep a solid-state disk busy. */
  private static final int COUNT = 64;

  private final List<Worker> threads;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private final BitSet busy = new BitSet(COUNT);
  private boolean isWaking;
  private boolean isShutDown;

  public ReadThreads(String name) {
    threads = IntStream.range(0, COUNT).mapToObj(number -> new Worker(name + number)).toList();
  }

  @Override
  public void execute(Runnable read) {
    synchronized (this) {
      waiting.add(read);
    }
    wakeNext();
  }

  private void wakeNext() {
    int number = chooseNext();
    if (number < 0) {
      return;
    }
    // The first serves all if no other can start.
    if (number == 0 || threads.get(number).tryStart()) {
      threads.get(number).execute(() -> serve(number));
    } else {
      giveUp(number);
    }
  }

  private synchronized int chooseNext() {
    int number = busy.nextClearBit(0);
    if (isWaking || isShutDown || waiting.isEmpty() || number == COUNT) {
      return -1;
    }
    isWaking = true;
    busy.set(number);
    return number;
  }

  private synchronized void giveUp(int number) {
    isWaking = false;
    busy.clear(number);
    if (busy.isEmpty()) {
      wakeNext();
    }
  }

  private void serve(int number) {
    for (Runnable read = take(number, true); read != null; read = take(number, false)) {
      wakeNext();
      read.run();
    }
  }

  private synchronized @Nullable Runnable take(int number, boolean hasJustWoken) {
    isWaking &= !hasJustWoken;
    busy.set(number, !waiting.isEmpty());
    return waiting.poll();
  }

  /** As {@link Worker#diskWaitNanos}. */
  public long diskWaitNanos(long nowNanos) {
    return threads.stream().mapToLong(thread -> thread.diskWaitNanos(nowNanos)).max().orElse(0);
  }

  /** The threads that are awake make the reads that wait. */
  public void shutdown() {
    synchronized (this) {
      isShutDown = true;
    }
    threads.forEach(Worker::shutdown);
  }
}
