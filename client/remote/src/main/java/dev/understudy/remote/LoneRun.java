package dev.understudy.remote;

import dev.understudy.client.groups.GroupReader;
import dev.understudy.env.Environment;
import dev.understudy.env.Timer;

/**
 * Runs an event that may be what ends its consumers while this one holds no other, since its end
 * would count as a failure of all that it holds. Use it only on the client's loop.
 */
final class LoneRun {
  /** A handler that blocks must not hold up all other keys for good. */
  private static final long PATIENCE_NANOS = 15_000_000_000L;

  private final Environment env;
  private final GroupReader reader;
  private final Runnable start;
  private final Runnable whenImpatient;
  private final Runnable whenEnded;
  private Stage stage = Stage.AWAITING_OTHERS;
  private Timer timer;

  private enum Stage {
    AWAITING_OTHERS,
    GIVING_BACK,
    RUNNING,
    ENDED
  }

  LoneRun(
      Environment env,
      GroupReader reader,
      Runnable start,
      Runnable whenImpatient,
      Runnable whenEnded) {
    this.env = env;
    this.reader = reader;
    this.start = start;
    this.whenImpatient = whenImpatient;
    this.whenEnded = whenEnded;
    timer = env.schedule(PATIENCE_NANOS, this::losePatience);
  }

  /** So many keys have a handler now that is worth waiting for. */
  void onRunning(int keys) {
    if (keys == 0) {
      advance();
    }
  }

  private void losePatience() {
    whenImpatient.run();
    advance();
  }

  private void advance() {
    if (stage == Stage.AWAITING_OTHERS) {
      timer.cancel();
      stage = Stage.GIVING_BACK;
      reader.holdNothingElse(this::run);
    } else if (stage == Stage.RUNNING) {
      timer.cancel();
      stage = Stage.ENDED;
      whenEnded.run();
    }
  }

  private void run() {
    stage = Stage.RUNNING;
    timer = env.schedule(PATIENCE_NANOS, this::losePatience);
    start.run();
  }
}
