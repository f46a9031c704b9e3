package dev.understudy.gateway;

import dev.understudy.client.RequestId;
import dev.understudy.env.Environment;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys on which a command has failed, on a connection that may pipeline. Any later command may
 * have been sent before the client read of the failure, so none on those keys may run. Only the
 * failed write's own id shows that the client knows. Otherwise the connection has to be replaced,
 * which is best done once the client has no backlog that its library would carry over.
 */
final class FailedKeys {
  private static final long CHECK_EVERY_NANOS = 1_000_000_000;
  private static final int MOST_CHECKS = 60;
  private static final int MOST_CHARS = 2 << 20;
  private static final int OVERHEAD_CHARS = 64;

  /** What is needed of the connection. Its commands are numbered from 0. */
  interface Pipeline {
    long started();

    long answered();

    /** Takes no more commands, and closes once those that have begun are answered. */
    void drain();
  }

  private record Failed(long position, @Nullable RequestId id) {}

  private final Environment env;
  private final Pipeline pipeline;
  private final Map<String, Failed> firstFailures = new HashMap<>();
  private long chars;
  private boolean watching;
  private boolean troubled;

  FailedKeys(Environment env, Pipeline pipeline) {
    this.env = env;
    this.pipeline = pipeline;
  }

  void onFailure(Catalog.Invocation call, long position) {
    troubled = true;
    Failed earlier = firstFailures.get(call.key());
    if (earlier == null || position < earlier.position) {
      firstFailures.put(call.key(), new Failed(position, call.id()));
    }
    chars += earlier == null ? call.key().length() + OVERHEAD_CHARS : 0;
    if (chars > MOST_CHARS) {
      pipeline.drain();
    } else if (!watching) {
      watching = true;
      drainOnceCalm(MOST_CHECKS);
    }
  }

  /** Reading has stopped, so commands may be piling up in the client. */
  void onBacklog() {
    troubled = true;
  }

  /** Whether that call, which has just been read, may run. */
  boolean admit(Catalog.Invocation call) {
    Failed failed = firstFailures.get(call.key());
    if (failed == null) {
      return true;
    }
    boolean retry =
        failed.id != null && failed.id.equals(call.id()) && pipeline.answered() > failed.position;
    if (retry) {
      firstFailures.remove(call.key());
      chars -= call.key().length() + OVERHEAD_CHARS;
    }
    return retry;
  }

  private void drainOnceCalm(int checksLeft) {
    long startedBefore = pipeline.started();
    Runnable check =
        () -> {
          boolean calm = !troubled && pipeline.answered() >= startedBefore;
          troubled = false;
          if (firstFailures.isEmpty()) {
            watching = false;
          } else if (calm || checksLeft == 1) {
            pipeline.drain();
          } else {
            drainOnceCalm(checksLeft - 1);
          }
        };
    env.schedule(CHECK_EVERY_NANOS, check);
  }
}
