package dev.understudy.state.runs.repair;

import dev.understudy.env.Environment;
import dev.understudy.state.rows.Miss;

/** Has a partition's work wait a moment for a disk that has failed a read. The worker goes on. */
@SuppressWarnings("serial") // It never leaves the process.
public final class ReadRetryPause extends Miss {
  private static final long NANOS = 250_000_000;

  private final Environment env;
  private final Runnable tell;

  public ReadRetryPause(Environment env, Runnable tell) {
    this.env = env;
    this.tell = tell;
  }

  @Override
  public void fetch(Runnable done) {
    tell.run();
    env.schedule(NANOS, done);
  }
}
