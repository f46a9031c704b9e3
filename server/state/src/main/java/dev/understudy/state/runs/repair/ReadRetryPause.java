package dev.understudy.state.runs.repair;

import dev.understudy.env.Environment;
import dev.understudy.state.rows.Miss;
import java.util.List;

/** Has a partition's work wait a moment for a disk that has failed a read. The worker goes on. */
@SuppressWarnings("serial")
public // It never leaves the process.
final class ReadRetryPause extends Miss {
  private static final long NANOS = 250_000_000;

  private final Environment env;
  private final Runnable tell;

  public ReadRetryPause(Environment env, Runnable tell) {
    this.env = env;
    this.tell = tell;
  }

  @Override
  public void expect(byte[] group, byte[] key) {}

  @Override
  public List<Runnable> reads() {
    return List.of();
  }

  @Override
  public void fetch(Runnable done) {
    tell.run();
    env.schedule(NANOS, done);
  }
}
