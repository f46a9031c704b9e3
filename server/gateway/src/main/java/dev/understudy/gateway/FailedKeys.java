package dev.understudy.gateway;

import dev.understudy.client.RequestId;
import dev.understudy.env.Environment;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The keys on which a command has failed, on a connection that may pipeline. Any later command may
 * have been sent before the client read of the failure, so none on those keys may run. Only the ids
 * of all the failed writes, in their order, show that the client knows. Otherwise the connection
 * has to be replaced, which is best done once the client has no backlog that its library would
 * carry over.
 */
final class FailedKeys {
  private static final long CHECK_EVERY_NANOS = 1_000_000_000;
  private static final int MOST_CHECKS = 60;
  private static final int MOST_CHARS = 2 << 20;
  private static final int OVERHEAD_CHARS = 64;
  private static final int MOST_IDS = Session.MAX_PIPELINED_COMMANDS;

  /** What is needed of the connection. Its commands are numbered from 0. */
  interface Pipeline {
    long started();

    long answered();

    /** Takes no more commands, and closes once those that have begun are answered. */
    void drain();
  }

  /** The writes that must come again before anything else runs on one key. */
  private final class Owed {
    private final TreeMap<Long, RequestId> byPosition = new TreeMap<>();
    private boolean repeating;

    /** Set once their order can no longer be told. */
    private boolean closed;

    void add(long position, @Nullable RequestId id) {
      closed |= id == null || repeating || owedIds >= MOST_IDS;
      if (closed) {
        owedIds -= byPosition.size();
        byPosition.clear();
      } else {
        byPosition.put(position, Objects.requireNonNull(id));
        owedIds++;
      }
    }

    /** Takes the oldest off, if that is the one. */
    boolean take(@Nullable RequestId id, boolean keyIsBusy) {
      Map.Entry<Long, RequestId> oldest = byPosition.firstEntry();
      // Commands that were open beside the failed one may yet fail too.
      if (oldest == null
          || !oldest.getValue().equals(id)
          || pipeline.answered() <= oldest.getKey()
          || (keyIsBusy && !repeating)) {
        return false;
      }
      byPosition.pollFirstEntry();
      owedIds--;
      repeating = true;
      return true;
    }
  }

  private final Environment env;
  private final Pipeline pipeline;
  private final Map<String, Owed> byKey = new HashMap<>();
  private int owedIds;
  private long chars;
  private boolean allClosed;
  private boolean watching;
  private boolean troubled;

  FailedKeys(Environment env, Pipeline pipeline) {
    this.env = env;
    this.pipeline = pipeline;
  }

  void onFailure(Catalog.Invocation call, long position) {
    onRefused(call, position);
    allClosed |= chars > MOST_CHARS;
    watch();
  }

  /** Ends the connection, but not while its client may have a backlog behind a failure. */
  void drainSoon() {
    if (isEmpty()) {
      pipeline.drain();
    } else {
      onFailureOfAnyKey();
    }
  }

  private boolean isEmpty() {
    return byKey.isEmpty() && !allClosed;
  }

  /** A command has failed whose key cannot be told, so it may be any. */
  void onFailureOfAnyKey() {
    troubled = true;
    allClosed = true;
    watch();
  }

  private void watch() {
    if (!watching) {
      watching = true;
      drainOnceCalm(MOST_CHECKS);
    }
  }

  /** The call did not run, because it is behind a failure. More may be on their way. */
  void onRefused(Catalog.Invocation call, long position) {
    troubled = true;
    if (!allClosed) {
      chars += byKey.containsKey(call.key()) ? 0 : call.key().length() + OVERHEAD_CHARS;
      byKey.computeIfAbsent(call.key(), absent -> new Owed()).add(position, call.id());
    }
  }

  /** Reading has stopped, so commands may be piling up in the client. */
  void onBacklog() {
    troubled = true;
  }

  /**
   * Whether that call, which has just been read, may run.
   *
   * @param keyIsBusy whether other commands on its key are open
   */
  boolean admit(Catalog.Invocation call, boolean keyIsBusy) {
    Owed owed = byKey.get(call.key());
    if (owed == null || allClosed) {
      return !allClosed;
    }
    boolean retry = owed.take(call.id(), keyIsBusy);
    if (retry && owed.byPosition.isEmpty()) {
      byKey.remove(call.key());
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
          if (isEmpty()) {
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
