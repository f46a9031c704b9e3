package dev.understudy.gateway;

import dev.understudy.client.RequestId;
import dev.understudy.env.Environment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The keys on which a command has failed, on a connection that may pipeline. Any later command may
 * have been sent before the client read of the failure, so none on those keys may run. Only the ids
 * of all the failed writes, in their order, show that the client knows. Otherwise the connection
 * has to be replaced, but not while the client has a backlog that its library would carry over.
 * Silence does not rule one out, as the client may have paused. A library that resends must give
 * ids, though, and their dates show where the backlog ends.
 */
final class FailedKeys {
  private static final long CHECK_EVERY_NANOS = 1_000_000_000;
  private static final int MOST_CHECKS = 60;

  /** How long a program that keeps making writes is refused. It has had time to read the error. */
  private static final long MOST_CLOSED_MILLIS = 10_000;

  /** More between two checks may be a backlog, if there are no ids to tell by. */
  private static final int TRICKLE_BYTES = 32 << 10;

  /** By how much the clock that dates a client's ids may be ahead without showing it. */
  private static final long CLOCK_ERROR_MILLIS = 1000;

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

    boolean isNext(@Nullable RequestId id, boolean keyIsBusy) {
      Map.Entry<Long, RequestId> oldest = byPosition.firstEntry();
      // Commands that were open beside the failed one may yet fail too.
      return oldest != null
          && oldest.getValue().equals(id)
          && pipeline.answered() > oldest.getKey()
          && (repeating || !keyIsBusy);
    }

    void takeNext() {
      byPosition.pollFirstEntry();
      owedIds--;
      repeating = true;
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

  /** The first ones, and the latest. Only a client that has read of a failure repeats one. */
  private final Set<RequestId> failedIds = new HashSet<>();

  private @Nullable RequestId latestFailedId;
  private long closedSinceNanos;
  private long latestRefusalNanos;
  private long bytesSinceCheck;
  private long clockAheadMillis;
  private boolean givesIds;
  private boolean stopping;

  /** Whether all failures have been answered, and no other has followed for a while. */
  private boolean calm;

  FailedKeys(Environment env, Pipeline pipeline) {
    this.env = env;
    this.pipeline = pipeline;
  }

  void onFailure(Catalog.Invocation call, long position) {
    closedSinceNanos = env.nanos();
    onRefused(call, position);
    allClosed |= chars > MOST_CHARS;
  }

  /** Ends the connection, but not while its client may have a backlog behind a failure. */
  void drainSoon() {
    stopping = true;
    if (isEmpty()) {
      pipeline.drain();
    } else {
      onFailureOfAnyKey();
    }
  }

  boolean isEmpty() {
    return byKey.isEmpty() && !allClosed;
  }

  /** A command has failed whose key cannot be told, so it may be any. */
  void onFailureOfAnyKey() {
    onTrouble();
    closedSinceNanos = env.nanos();
    allClosed = true;
  }

  private void onTrouble() {
    latestRefusalNanos = env.nanos();
    closedSinceNanos = isEmpty() ? latestRefusalNanos : closedSinceNanos;
    troubled = true;
    calm = false;
    if (!watching) {
      watching = true;
      drainOnceCalm(MOST_CHECKS);
    }
  }

  /** The call did not run, because it is behind a failure. More may be on their way. */
  void onRefused(Catalog.Invocation call, long position) {
    onTrouble();
    if (call.id() != null) {
      latestFailedId = call.id();
      if (failedIds.size() < MOST_IDS) {
        failedIds.add(call.id());
      }
    }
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
    givesIds |= call.id() != null;
    bytesSinceCheck += call.command().length + OVERHEAD_CHARS;
    Owed owed = byKey.get(call.key());
    if (owed != null && isOwedNext(call, keyIsBusy)) {
      owed.takeNext();
      if (owed.byPosition.isEmpty()) {
        byKey.remove(call.key());
        chars -= call.key().length() + OVERHEAD_CHARS;
      }
      if (isEmpty()) {
        failedIds.clear();
      }
      return true;
    }
    // A read has no date, and no effect. It need not wait for a write to end the connection.
    return (owed == null && !allClosed) || (!call.method().write() && isDue());
  }

  private boolean isOwedNext(Catalog.Invocation call, boolean keyIsBusy) {
    Owed owed = byKey.get(call.key());
    return !allClosed && owed != null && owed.isNext(call.id(), keyIsBusy);
  }

  /**
   * Whether the connection should end before that call, which has just been read: it is a write
   * that was made well after the failures, so no backlog from before them can follow it.
   */
  boolean isPastBacklog(
      Catalog.Invocation call, boolean keyIsBusy, ToLongFunction<RequestId> ageMillis) {
    RequestId id = call.id();
    long age = id == null ? 0 : ageMillis.applyAsLong(id);
    clockAheadMillis = Math.min(Math.max(clockAheadMillis, -age), Catalog.MOST_AHEAD_MILLIS);
    if (isEmpty() || !call.method().write() || !isDue() || isOwedNext(call, keyIsBusy)) {
      return false;
    }
    if (id == null || id.equals(latestFailedId) || failedIds.contains(id)) {
      return true;
    }
    age += clockAheadMillis;
    return age < millisSince(latestRefusalNanos) - CLOCK_ERROR_MILLIS
        || age < millisSince(closedSinceNanos) - MOST_CLOSED_MILLIS;
  }

  /** A client that keeps trying a closed key must not keep it closed for ever. */
  private boolean isDue() {
    return calm || millisSince(closedSinceNanos) >= MOST_CLOSED_MILLIS;
  }

  private long millisSince(long nanos) {
    return (env.nanos() - nanos) / 1_000_000;
  }

  private void drainOnceCalm(int checksLeft) {
    long startedBefore = pipeline.started();
    bytesSinceCheck = 0;
    Runnable check =
        () -> {
          boolean caughtUp = pipeline.answered() >= startedBefore;
          calm = !troubled && caughtUp;
          troubled = false;
          boolean trickles = bytesSinceCheck < TRICKLE_BYTES;
          boolean over = calm || (!givesIds && isDue() && trickles && caughtUp);
          watching = !isEmpty() && !over && checksLeft > 1;
          if (watching) {
            drainOnceCalm(checksLeft - 1);
          } else if (!isEmpty() && (stopping || !givesIds)) {
            pipeline.drain();
          }
        };
    env.schedule(CHECK_EVERY_NANOS, check);
  }
}
