package dev.understudy.runtime;

import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The thread that runs all callbacks. A turn reads every ready connection, then runs due timers and
 * work from other threads, then the end-of-turn tasks. Netty would log an escaped exception and go
 * on, so every callback passes through {@link #guard}. While that thread sleeps, another may take a
 * turn in its place: see {@link #runSoonest}.
 */
public final class Loop {
  public final PacingTicks ticks = new PacingTicks();

  private final String name;
  private final IoEventLoopGroup group;
  private final SingleThreadEventLoop netty;
  private final Poller poller;
  private final Consumer<Throwable> onFatal;
  private final ArrayDeque<Runnable> endOfTurn = new ArrayDeque<>();
  private final Runnable endTurn = this::endTurn;
  private final Runnable spinAfterTurn = this::spinAfterTurn;
  private @Nullable Thread borrower;
  private boolean endDue;
  private boolean spinning;
  private long spinNanos;
  private long spinUntilNanos;
  private volatile boolean stopped;

  Loop(String name, Consumer<Throwable> onFatal) {
    Natives.requireEpoll();
    this.name = name;
    this.onFatal = onFatal;
    CompletableFuture<Poller> made = new CompletableFuture<>();
    group =
        new MultiThreadIoEventLoopGroup(
            1,
            OwnThreads.factory(name),
            executor -> {
              made.complete(new Poller(executor, ticks));
              return made.join();
            });
    poller = made.join();
    netty = (SingleThreadEventLoop) group.next();
    // Memory can run out in Netty's own code, which would end the thread and leave the process.
    netty
        .terminationFuture()
        .addListener(
            ended -> fail(new IllegalStateException("the thread of " + name + " has ended")));
  }

  public SingleThreadEventLoop netty() {
    return netty;
  }

  public Poller poller() {
    return poller;
  }

  /** Whether the calling thread is taking one of this loop's turns. */
  boolean isCurrent() {
    return netty.inEventLoop() || Thread.currentThread().equals(borrower);
  }

  /** Whether this turn runs on another thread than the loop's own. */
  public boolean isBorrowed() {
    return borrower != null;
  }

  public boolean isStopped() {
    return stopped;
  }

  /** A thread beside the loop, which starts with its first task. */
  public ExecutorService newHelper(String job) {
    return Executors.newSingleThreadExecutor(OwnThreads.factory(name + "-" + job));
  }

  /** Hands a task to the loop, from any thread. A stopped loop drops it. */
  public void execute(Runnable task) {
    try {
      netty.execute(() -> guard(task));
    } catch (RejectedExecutionException rejected) {
      fail(rejected);
    }
  }

  /**
   * As {@link #execute}, from outside the loop. But if the loop sleeps, the task and the end of its
   * turn run on the calling thread, which saves a wake-up. It never overtakes an earlier task.
   */
  public void runSoonest(Runnable task) {
    if (!poller.tryBorrow()) {
      execute(task);
      return;
    }
    try {
      if (netty.pendingTasks() > 0) {
        execute(task);
      } else {
        borrower = Thread.currentThread();
        endDue = true;
        guard(task);
        endTurn();
      }
    } finally {
      borrower = null;
      poller.giveBack();
    }
  }

  public Timer schedule(long delayNanos, Runnable task) {
    var future = netty.schedule(() -> guard(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  public void atEndOfTurn(Runnable task) {
    endOfTurn.add(task);
    if (!endDue && !stopped) {
      endDue = true;
      netty.executeAfterEventLoopIteration(endTurn);
    }
  }

  private void endTurn() {
    for (Runnable task = endOfTurn.poll(); task != null; task = endOfTurn.poll()) {
      guard(task);
    }
    endDue = false;
    if (spinNanos > 0) {
      spinUntilNanos = System.nanoTime() + spinNanos;
      if (!spinning) {
        spin();
      }
    }
  }

  /** Netty polls its sockets without sleeping while it has a task, so this leaves it one. */
  private void spin() {
    spinning = System.nanoTime() < spinUntilNanos && !stopped;
    if (spinning) {
      execute(spinAfterTurn);
    }
  }

  private void spinAfterTurn() {
    netty.executeAfterEventLoopIteration(this::spin);
  }

  void setSpin(long nanos) {
    spinNanos = nanos;
    poller.mayGather = nanos == 0;
  }

  public void guard(Runnable task) {
    try {
      if (!stopped) {
        task.run();
      }
    } catch (Throwable escaped) {
      fail(escaped);
    }
  }

  public void fail(Throwable cause) {
    if (!stopped) {
      stopped = true;
      onFatal.accept(cause);
    }
  }

  public void log(Environment.Level level, String message) {
    var logger = LoggerFactory.getLogger(name);
    String line = LogLine.of(message);
    switch (level) {
      case INFO -> logger.info(line);
      case WARN -> logger.warn(line);
      case ALARM -> logger.error("ALARM: {}", line);
    }
  }

  void close() {
    stopped = true;
    var done = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    if (!isCurrent()) {
      done.awaitUninterruptibly();
    }
  }
}
