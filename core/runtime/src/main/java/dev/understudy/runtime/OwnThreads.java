package dev.understudy.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * The threads that a server cannot do without, as against those of a service and its libraries. A
 * thread group would not tell them apart, since a new thread joins that of its maker.
 */
public final class OwnThreads {
  private static final Set<Thread> ALL =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private OwnThreads() {}

  public static void add(Thread thread) {
    ALL.add(thread);
  }

  /** A service's thread must not stop the process, or a retry would stop each successor too. */
  public static void onUncaught(Thread thread, Throwable failure) {
    if (ALL.contains(thread)) {
      Halt.process(failure);
    } else {
      StringWriter trace = new StringWriter();
      failure.printStackTrace(new PrintWriter(trace));
      LoggerFactory.getLogger("service")
          .warn(LogLine.of("The thread " + thread.getName() + " has ended: " + trace));
    }
  }

  /** Returns false if the action could not start its thread, as at a limit on the user's tasks. */
  static boolean tryStarting(Runnable action) {
    try {
      action.run();
      return true;
    } catch (OutOfMemoryError noThread) {
      return false;
    }
  }

  /**
   * A pool of at most so many threads, which end when it has had no work for a second. A task that
   * can get no thread runs on its giver's.
   */
  public static ExecutorService onDemand(String name, int threads) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads, threads, 1, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), factory(name)) {
          @Override
          public void execute(Runnable task) {
            if (!tryStarting(() -> super.execute(task))) {
              task.run();
            }
          }
        };
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** Its threads do not keep the process alive. */
  public static ThreadFactory factory(String name) {
    ThreadFactory plain = new DefaultThreadFactory(name, true);
    return work -> {
      Thread thread = plain.newThread(work);
      add(thread);
      return thread;
    };
  }
}
