package dev.understudy.workload.load;

import dev.understudy.client.Outcome;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A fixed amount of work, such as the preload, sent as fast as its open requests allow. */
final class FixedWork {
  private static final int WINDOW = 32;
  private static final int WIDEST_WINDOW = 1 << 14;
  private static final long TICK_NANOS = 1_000_000_000;

  private static final int WIDEST_BULK_WINDOW = 1 << 16;
  private static final long BULK_TICK_NANOS = 200_000_000;

  /** How many requests it keeps open. */
  enum Pace {
    /** A few, whatever the cluster could take. */
    GENTLE,
    /** As many as the cluster answers in a fifth of a second, so none waits much longer. */
    BULK
  }

  private final Environment env;
  private final Caller caller;
  private final LongSupplier clock;
  private final BooleanSupplier sendNext;
  private final Runnable done;
  private final Pace pace;
  private int window = WINDOW;
  private int answersSinceTick;
  private long lastAnswer;
  private boolean exhausted;
  private @Nullable Timer timer;

  /** The supplier sends the next request, or says that there is none. */
  FixedWork(
      Environment env,
      Caller caller,
      LongSupplier clock,
      Pace pace,
      BooleanSupplier sendNext,
      Runnable done) {
    this.env = env;
    this.caller = caller;
    this.clock = clock;
    this.sendNext = sendNext;
    this.done = done;
    this.pace = pace;
  }

  void start() {
    lastAnswer = clock.getAsLong();
    caller.listen(
        (outcome, now) -> {
          lastAnswer = outcome == Outcome.OK ? now : lastAnswer;
          answersSinceTick += outcome == Outcome.OK ? 1 : 0;
          fill();
        });
    timer = env.schedule(0, this::onTick);
  }

  private void onTick() {
    long silence = clock.getAsLong() - lastAnswer;
    if (silence >= LoadDriver.PATIENCE_NANOS) {
      finish();
      return;
    }
    if (silence >= TICK_NANOS / 2) {
      // Requests to a partition that is unavailable must not keep the others from being sent.
      window = Math.max(window, Math.min(WIDEST_WINDOW, 2 * window));
    } else if (pace == Pace.BULK) {
      int wanted = Math.max(window * 3 / 4, Math.min(4 * window, answersSinceTick));
      window = Math.max(WINDOW, Math.min(WIDEST_BULK_WINDOW, wanted));
    }
    answersSinceTick = 0;
    timer = env.schedule(pace == Pace.BULK ? BULK_TICK_NANOS : TICK_NANOS, this::onTick);
    fill();
  }

  private void fill() {
    while (!exhausted && caller.open() < window && caller.openBytes() < LoadDriver.MAX_OPEN_BYTES) {
      exhausted = !sendNext.getAsBoolean();
    }
    if (exhausted && caller.open() == 0) {
      finish();
    }
  }

  private void finish() {
    Objects.requireNonNull(timer).cancel();
    caller.giveUp(clock.getAsLong());
    done.run();
  }
}
