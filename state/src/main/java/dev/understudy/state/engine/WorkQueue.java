package dev.understudy.state.engine;

import dev.understudy.env.Environment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries an engine's work to the worker in order, in batches. The loop never waits for it: when
 * the worker falls behind, the queue says that it is full.
 */
public final class WorkQueue {
  private static final int BATCHES_AT_ONCE = 3;
  private static final long BATCH_BYTES = Integer.getInteger("batch", 256) << 10;
  private static final long FULL_BYTES = 16 << 20;

  private final Environment env;
  private final Runner runner;
  private final ArrayDeque<Task> waiting = new ArrayDeque<>(0);
  private final ArrayDeque<Task> unfinished = new ArrayDeque<>(0);
  private final LinkedHashSet<Waiter> toldToWait = new LinkedHashSet<>();
  private final LinkedHashSet<Waiter> heldBack = new LinkedHashSet<>();
  private final Runnable send = this::send;
  private final long fullBytes;
  private int batchesOut;
  private long bytes;
  private long progressNanos;
  private boolean sendDue;

  /** Work with a half on each thread. */
  public interface Task {
    /** Runs on the worker, or on the loop while the worker has nothing of this queue. */
    void run();

    /** Runs on the loop afterwards. */
    void finish();

    int weightBytes();
  }

  /** How an engine does a batch. */
  public interface Runner {
    /** Runs the tasks in order. What it returns runs on the loop once they have finished. */
    Runnable run(List<Task> batch, long nowNanos);

    /** Whether work of this weight should stay on the loop, and spare two threads a wake-up. */
    default boolean staysOnLoop(long weightBytes) {
      return false;
    }

    /** Whether the engine takes no more work, for a reason other than the queue's length. */
    default boolean isFull() {
      return false;
    }
  }

  /** A state that was told to hold back work. */
  public interface Waiter {
    void onReady();
  }

  public WorkQueue(Environment env, Runner runner) {
    this.env = env;
    this.runner = runner;
    fullBytes = env.rarely("the worker has a tiny queue") ? 2048 : FULL_BYTES;
  }

  public void add(Task task) {
    waiting.add(task);
    bytes += task.weightBytes();
    sendSoon();
  }

  public void add(Runnable work) {
    add(
        () -> {
          work.run();
          return work;
        },
        unused -> {});
  }

  public <T> void add(Supplier<T> work, Consumer<T> then) {
    add(
        new Task() {
          private @Nullable T result;

          @Override
          public void run() {
            result = work.get();
          }

          @Override
          public void finish() {
            then.accept(Objects.requireNonNull(result));
          }

          @Override
          public int weightBytes() {
            return 0;
          }
        });
  }

  public boolean isFull() {
    return bytes > fullBytes || runner.isFull();
  }

  /** As {@link #isFull}. Whoever is told so hears when that is over. */
  public boolean isFull(Waiter asking) {
    return note(isFull(), asking, toldToWait);
  }

  /** Whether there is enough to keep the worker going. Whoever is told so hears likewise. */
  public boolean isLong(Waiter asking) {
    return note(isLong(), asking, heldBack);
  }

  private boolean isLong() {
    return bytes > fullBytes / 16;
  }

  private static boolean note(boolean mustWait, Waiter asking, LinkedHashSet<Waiter> waiters) {
    if (mustWait) {
      waiters.add(asking);
    }
    return mustWait;
  }

  public long stalledNanos() {
    return batchesOut == 0 ? 0 : env.nanos() - progressNanos;
  }

  /** Does all that waits, now. Only for an engine whose work always stays on the loop. */
  public void drain() {
    if (batchesOut > 0) {
      throw new IllegalStateException("the worker has part of the queue");
    }
    while (!waiting.isEmpty()) {
      List<Task> batch = takeBatch();
      finish(batch, runner.run(batch, env.nanos()));
    }
  }

  private void sendSoon() {
    if (!sendDue && batchesOut < BATCHES_AT_ONCE && !waiting.isEmpty()) {
      sendDue = true;
      env.atEndOfTurn(send);
    }
  }

  private void send() {
    sendDue = false;
    if (waiting.isEmpty()) {
      return;
    }
    List<Task> batch = takeBatch();
    long now = env.nanos();
    if (batchesOut == 0 && runner.staysOnLoop(bytes)) {
      finish(batch, runner.run(batch, now));
      return;
    }
    if (batchesOut++ == 0) {
      progressNanos = now;
    }
    env.offload(
        () -> runner.run(batch, now),
        after -> {
          batchesOut--;
          progressNanos = env.nanos();
          finish(batch, after);
        });
    sendSoon();
  }

  private List<Task> takeBatch() {
    List<Task> batch = new ArrayList<>(Math.min(waiting.size(), 1024));
    for (long taken = 0; taken < BATCH_BYTES && !waiting.isEmpty(); ) {
      Task task = waiting.remove();
      batch.add(task);
      taken += task.weightBytes();
    }
    return batch;
  }

  /** A task may drain the queue as it finishes, and the order must hold even then. */
  private void finish(List<Task> batch, Runnable after) {
    unfinished.addAll(batch);
    for (Task task = unfinished.poll(); task != null; task = unfinished.poll()) {
      bytes -= task.weightBytes();
      task.finish();
    }
    after.run();
    wake(toldToWait, this::isFull);
    wake(heldBack, this::isLong);
    sendSoon();
  }

  /** One at a time, so that those who must wait again go to the back. */
  private static void wake(LinkedHashSet<Waiter> waiters, BooleanSupplier mustWait) {
    for (int left = waiters.size();
        left > 0 && !waiters.isEmpty() && !mustWait.getAsBoolean();
        left--) {
      Waiter next = waiters.iterator().next();
      waiters.remove(next);
      next.onReady();
    }
  }
}
