package dev.understudy.state.work;

import dev.understudy.env.Environment;

/**
 * How long the worker takes for a timer or a message. The worker times each itself, since a batch's
 * time may be that of far slower calls beside them.
 */
final class LaterPace {
  private final Environment env;
  private volatile long nanosEach = Long.MAX_VALUE;

  /** 0 unless one is running. */
  private long startNanos;

  LaterPace(Environment env) {
    this.env = env;
  }

  void start() {
    startNanos = env.workerNanos();
  }

  /** A costly call counts at once, and is forgotten gradually. */
  void stop() {
    if (startNanos != 0) {
      long took = env.workerNanos() - startNanos;
      long known = nanosEach;
      nanosEach = known == Long.MAX_VALUE ? took : Math.max(took, known - known / 8);
      startNanos = 0;
    }
  }

  /** The most that there is, until one has run. Any thread may ask. */
  long nanosEach() {
    return nanosEach;
  }
}
