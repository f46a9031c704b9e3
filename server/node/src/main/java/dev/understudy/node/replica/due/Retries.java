package dev.understudy.node.replica.due;

import dev.understudy.env.Environment;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/**
 * Paces a loop's repeats of listings that were refused. A restore or a standby closes every
 * partition, and 100,000 that each ask again ten times a second would leave time for nothing else.
 */
final class Retries {
  private static final long GAP_NANOS = 200_000;

  /** So the partitions of a usual loop never wait. */
  private static final long CREDIT_NANOS = 1000 * GAP_NANOS;

  private static final long STEP_NANOS = 2_000_000;

  private final Environment env;
  private final ArrayDeque<Retry> due = new ArrayDeque<>(0);
  private long nextNanos = Long.MIN_VALUE;
  private boolean isStepDue;

  private record Retry(BooleanSupplier isWanted, Runnable work) {}

  Retries(Environment env) {
    this.env = env;
  }

  void after(long pauseNanos, BooleanSupplier isWanted, Runnable work) {
    env.schedule(
        pauseNanos,
        () -> {
          due.add(new Retry(isWanted, work));
          if (!isStepDue) {
            step();
          }
        });
  }

  private void step() {
    long now = env.nanos();
    nextNanos = Math.max(nextNanos, now - CREDIT_NANOS);
    while (!due.isEmpty() && nextNanos <= now) {
      Retry next = due.remove();
      if (next.isWanted.getAsBoolean()) {
        nextNanos += GAP_NANOS;
        next.work.run();
      }
    }
    isStepDue = !due.isEmpty();
    if (isStepDue) {
      env.schedule(STEP_NANOS, this::step);
    }
  }
}
