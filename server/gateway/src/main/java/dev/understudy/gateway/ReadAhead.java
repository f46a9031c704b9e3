package dev.understudy.gateway;

import dev.understudy.env.Environment;
import java.util.function.LongSupplier;

/**
 * Reads on for a client that takes no replies. A synchronous library writes its whole pipeline
 * first, and would otherwise wait for the gateway while the gateway waits for it.
 */
final class ReadAhead {
  private static final long PATIENCE_NANOS = 20_000_000_000L;

  /** A connection that holds less is not what has filled the room. */
  private static final long MODEST_BYTES = 1 << 20;

  private final Environment env;
  private final Budget.Pool commands;
  private final LongSupplier answered;
  private final Runnable onDeadlock;
  private boolean stuck;
  private boolean watching;

  ReadAhead(Environment env, Budget.Pool commands, LongSupplier answered, Runnable onDeadlock) {
    this.env = env;
    this.commands = commands;
    this.answered = answered;
    this.onDeadlock = onDeadlock;
  }

  /** Whether to read although no command can start, with so many bytes of them waiting. */
  boolean goesOn(boolean takesReplies, long waitingBytes) {
    boolean room = commands.isUnderHalf();
    stuck = !takesReplies && !room && waitingBytes >= MODEST_BYTES;
    watch();
    return !takesReplies && room;
  }

  private void watch() {
    if (stuck && !watching) {
      watching = true;
      long before = answered.getAsLong();
      env.schedule(
          PATIENCE_NANOS,
          () -> {
            watching = false;
            if (stuck && answered.getAsLong() == before) {
              onDeadlock.run();
            } else {
              watch();
            }
          });
    }
  }
}
