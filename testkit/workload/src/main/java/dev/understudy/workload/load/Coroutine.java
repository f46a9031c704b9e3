package dev.understudy.workload.load;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Code that can wait in the middle, on a thread of its own. That thread runs only while the loop's
 * thread waits for it, so the two are as one.
 */
final class Coroutine {
  private static final Executor THREADS =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "actor");
            thread.setDaemon(true);
            return thread;
          });

  private final Semaphore mayRun = new Semaphore(0);
  private final Semaphore hasStopped = new Semaphore(0);
  private @Nullable Runnable errand;
  private @Nullable Throwable thrown;
  private boolean killed;
  private boolean ended;

  /** Unwinds the stack of code that must not go on. */
  private static final class Killed extends Error {
    Killed() {
      super("this actor has been killed", null, false, false);
    }
  }

  /** It begins at the first {@link #resume}. */
  Coroutine(Runnable code) {
    THREADS.execute(
        () -> {
          try {
            awaitTurn();
            code.run();
          } catch (Throwable failure) {
            thrown = killed ? null : failure;
          }
          ended = true;
          hasStopped.release();
        });
  }

  /** For the loop: runs the code until it waits or ends, and then does what it has asked for. */
  void resume() {
    if (!ended) {
      errand = null;
      mayRun.release();
      hasStopped.acquireUninterruptibly();
      Runnable asked = errand;
      if (asked != null) {
        asked.run();
      }
    }
  }

  void kill() {
    killed = true;
    resume();
  }

  /** For the code: has the loop do something that ends in {@link #resume} or {@link #kill}. */
  void await(Runnable onLoop) {
    if (killed) {
      throw new Killed();
    }
    errand = onLoop;
    hasStopped.release();
    awaitTurn();
  }

  boolean hasEnded() {
    return ended;
  }

  boolean wasKilled() {
    return killed;
  }

  /** What the code has ended with, unless it was killed. */
  @Nullable Throwable thrown() {
    return thrown;
  }

  private void awaitTurn() {
    mayRun.acquireUninterruptibly();
    if (killed) {
      throw new Killed();
    }
  }
}
