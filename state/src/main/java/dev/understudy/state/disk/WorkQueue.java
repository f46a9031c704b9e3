package dev.understudy.state.disk;

import dev.understudy.env.Environment;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries work to the worker in order, one batch for each turn of the loop. The loop never waits
 * for it: when the worker falls behind, the queue says that it is full.
 */
final class WorkQueue {
  private static final int BATCHES_AT_ONCE = 3;
  private static final int BATCH_TASKS = 1024;
  private static final long FULL_BYTES = 16 << 20;

  private final Environment env;
  private final WriteBack writeBack;
  private final LookAhead lookAhead;
  private final Consumer<WriteBack.Report> onBatch;
  private final ArrayDeque<Task> waiting = new ArrayDeque<>();
  private final long fullBytes;
  private int batchesOut;
  private long bytes;
  private long progressNanos;
  private boolean sendDue;

  /** Work with a half on each thread. */
  interface Task {
    /** Fetches what it will read. Runs on the worker, shortly before {@link #run}. */
    default void announce() {}

    /** Runs on the worker. */
    void run();

    /** Runs on the loop afterwards. */
    void finish();

    int weightBytes();
  }

  WorkQueue(
      Environment env,
      WriteBack writeBack,
      LookAhead lookAhead,
      Consumer<WriteBack.Report> onBatch) {
    this.env = env;
    this.writeBack = writeBack;
    this.lookAhead = lookAhead;
    this.onBatch = onBatch;
    fullBytes = env.rarely("disk store has a tiny queue") ? 2048 : FULL_BYTES;
  }

  void add(Task task) {
    waiting.add(task);
    bytes += task.weightBytes();
    sendSoon();
  }

  void add(Runnable work) {
    add(
        () -> {
          work.run();
          return work;
        },
        unused -> {});
  }

  <T> void add(Supplier<T> work, Consumer<T> then) {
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

  boolean isFull() {
    return bytes > fullBytes;
  }

  /** Whether there is enough to keep the worker going, though far from too much. */
  boolean isLong() {
    return bytes > fullBytes / 16;
  }

  long stalledNanos() {
    return batchesOut == 0 ? 0 : env.nanos() - progressNanos;
  }

  private void sendSoon() {
    if (!sendDue && batchesOut < BATCHES_AT_ONCE && !waiting.isEmpty()) {
      sendDue = true;
      env.atEndOfTurn(this::send);
    }
  }

  private void send() {
    sendDue = false;
    Task[] batch = new Task[Math.min(waiting.size(), BATCH_TASKS)];
    Arrays.setAll(batch, unused -> waiting.remove());
    long now = env.nanos();
    if (batchesOut++ == 0) {
      progressNanos = now;
    }
    env.offload(
        () -> {
          writeBack.beforeBatch(now);
          run(batch);
          return writeBack.afterBatch();
        },
        report -> finish(batch, report));
    sendSoon();
  }

  private void run(Task[] batch) {
    int announced = 0;
    for (int at = 0; at < batch.length; at++) {
      if (at % (LookAhead.CALLS / 4) == 0 && lookAhead.isWorthwhile()) {
        int end = Math.min(batch.length, at + LookAhead.CALLS);
        for (announced = Math.max(announced, at + 1); announced < end; announced++) {
          batch[announced].announce();
        }
      }
      batch[at].run();
    }
  }

  private void finish(Task[] batch, WriteBack.Report report) {
    batchesOut--;
    progressNanos = env.nanos();
    for (Task task : batch) {
      bytes -= task.weightBytes();
      task.finish();
    }
    onBatch.accept(report);
    sendSoon();
  }
}
