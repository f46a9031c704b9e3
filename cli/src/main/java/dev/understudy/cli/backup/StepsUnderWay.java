package dev.understudy.cli.backup;

import dev.understudy.cli.support.Failure;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.RestoreStep.Standing;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a restore's steps without waiting for each. Their bytes are bounded and not their number,
 * so small partitions share their round trips and syncs. Any thread may call it.
 */
final class StepsUnderWay {
  /** What a step costs a node besides its bytes. */
  private static final int LEAST_BYTES = 4 << 10;

  private final Partitions partitions;
  private final int roomBytes;
  private final Semaphore room;
  private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

  /** It has room for so many full steps. */
  StepsUnderWay(Partitions partitions, int fullSteps) {
    this.partitions = partitions;
    roomBytes = (int) Math.min(Integer.MAX_VALUE, (long) fullSteps * Steps.STEP_BYTES);
    room = new Semaphore(roomBytes, true);
  }

  /**
   * Returns what is completed once the step has ended. Later calls throw if it has failed, or if
   * the check has thrown.
   */
  CompletableFuture<Boolean> send(
      int partition, RestoreStep step, int bytes, Consumer<Standing> check) {
    int weight = Math.min(Steps.STEP_BYTES, Math.max(LEAST_BYTES, bytes));
    acquire(weight);
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    Consumer<Runnable> end =
        outcome -> {
          try {
            outcome.run();
          } catch (RuntimeException thrown) {
            failure.compareAndSet(null, thrown);
          }
          room.release(weight);
          ended.complete(true);
        };
    partitions.env.execute(
        () ->
            partitions.primaries.write(
                partition,
                step,
                result -> end.accept(() -> check.accept(Standing.CODEC.fromBytes(result))),
                reason -> end.accept(() -> failure.compareAndSet(null, new Failure(reason)))));
    return ended;
  }

  void awaitAll() {
    acquire(roomBytes);
    room.release(roomBytes);
  }

  private void acquire(int bytes) {
    room.acquireUninterruptibly(bytes);
    RuntimeException first = failure.get();
    if (first != null) {
      room.release(bytes);
      throw first;
    }
  }
}
