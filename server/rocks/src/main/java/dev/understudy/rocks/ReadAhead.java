package dev.understudy.rocks;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.rocksdb.RocksDBException;

/**
 * Threads that read rows only to bring their blocks into the cache, and the judgement of whether
 * that is worth it. They exist only while they are used.
 */
final class ReadAhead {
  private static final int THREADS = 16;
  private static final int MOST_WAITING = 256;

  /**
   * A lookup in cached blocks takes a few microseconds, and one from the fastest disk this long.
   */
  private static final long SLOW_NANOS = 100_000;

  /** So that a thread that was merely preempted counts for little, a slow read adds this much. */
  private static final int SLOW_WEIGHT = 8;

  /** With all that is needed on the heap, no lookup would come to lower the score. */
  private static final long MEMORY_NANOS = 100_000_000;

  private static final int COLD_SCORE = 32;
  private static final int HIGHEST_SCORE = 1024;

  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          THREADS,
          THREADS,
          5,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MOST_WAITING),
          ReadAhead::newThread,
          new ThreadPoolExecutor.DiscardOldestPolicy());

  private int score;
  private long lastSlowNanos;

  /** A read whose result and failure are of no interest: the worker will meet them itself. */
  interface Read {
    void run() throws RocksDBException;
  }

  ReadAhead() {
    threads.allowCoreThreadTimeOut(true);
  }

  private static Thread newThread(Runnable task) {
    Thread thread = new Thread(task, "read-ahead");
    thread.setDaemon(true);
    return thread;
  }

  /** Notes how long a lookup took, on any thread. */
  synchronized void onLookup(long startNanos, long endNanos) {
    if (endNanos - startNanos > SLOW_NANOS) {
      score = Math.min(HIGHEST_SCORE, scoreAt(endNanos) + SLOW_WEIGHT);
      lastSlowNanos = endNanos;
    } else {
      score = Math.max(0, score - 1);
    }
  }

  /** Whether more than about one lookup in nine has lately waited for the disk. */
  synchronized boolean isCold(long nowNanos) {
    return scoreAt(nowNanos) >= COLD_SCORE;
  }

  private int scoreAt(long nowNanos) {
    return nowNanos - lastSlowNanos > MEMORY_NANOS ? 0 : score;
  }

  void start(Read read) {
    threads.execute(
        () -> {
          try {
            read.run();
          } catch (RocksDBException forTheWorkerToFind) {
            // Only a read that a call makes can say whose partition is damaged.
          }
        });
  }

  /** Returns once no read is running, so that the database may be closed. */
  void stop() {
    threads.shutdownNow();
    try {
      threads.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
    } catch (InterruptedException interrupted) {
      throw new IllegalStateException("reads are still running", interrupted);
    }
  }
}
