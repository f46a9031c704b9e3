package dev.understudy.runtime;

import dev.understudy.env.Stopwatch;
import dev.understudy.runtime.disk.DiskWait;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Runs tasks in order on one thread, which starts with the first and can be replaced. */
public final class Worker implements Executor {
  final Stopwatch busy = new Stopwatch();

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final List<DiskWait> waits = new CopyOnWriteArrayList<>();
  private final String name;
  private volatile @Nullable Leash current;

  public Worker(String name) {
    this.name = name;
  }

  @Override
  public synchronized void execute(Runnable task) {
    tasks.add(task);
    if (current == null) {
      startThread();
    }
  }

  /** Whether it has a thread, or could start one now. */
  public synchronized boolean tryStart() {
    return current != null || OwnThreads.tryStarting(this::startThread);
  }

  /**
   * Returns the present thread, or null if no other can be started. It ends with its task, which
   * must not end before this returns.
   */
  synchronized @Nullable Leash replaceThread() {
    Leash left = Objects.requireNonNull(current);
    return OwnThreads.tryStarting(this::startThread) ? left : null;
  }

  private void startThread() {
    Leash next = new Leash(this::serve, name);
    OwnThreads.add(next);
    next.start();
    current = next;
  }

  /** Ends the thread after the tasks given so far. */
  public synchronized void shutdown() {
    if (current != null) {
      tasks.add(() -> current = null);
    }
  }

  /** Threads that were left to a slow call count too. It is for the loop. */
  public long diskWaitNanos(long nowNanos) {
    return waits.stream().mapToLong(wait -> wait.nanos(nowNanos)).max().orElse(0);
  }

  private void serve() {
    DiskWait wait = DiskWait.ofThisThread();
    // Whoever starts this thread holds the lock until it has made it the current one.
    synchronized (this) {
      waits.add(wait);
    }
    try {
      runTasks();
    } finally {
      waits.remove(wait);
    }
  }

  private void runTasks() {
    while (Thread.currentThread().equals(current)) {
      try {
        if (tasks.isEmpty()) {
          busy.stop(System.nanoTime());
        }
        Runnable task = tasks.take();
        busy.start(System.nanoTime());
        task.run();
      } catch (InterruptedException ignored) {
        // A service's method may leave its thread's flag set.
      }
    }
  }
}
