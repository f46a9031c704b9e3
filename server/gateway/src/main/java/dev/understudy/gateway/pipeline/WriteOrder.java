package dev.understudy.gateway.pipeline;

import dev.understudy.client.RequestId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Finds the writes of one connection that have missed their place on their key, by the dates of
 * their ids. A library can mix up only what it held before it was connected, or until it timed out.
 * All else comes as it was sent, and threads that share the connection may send in any order.
 */
final class WriteOrder {
  /** By how much the clock that dates a sender's ids may be ahead. */
  private static final long CLOCK_ERROR_MILLIS = 1000;

  /** A smaller lead may only be the gateway's own error. */
  private static final long PLAINLY_AHEAD_MILLIS = 100;

  /** After so long, node-redis fails a command in its queue, and keeps the later ones. */
  private static final long QUEUE_TIMEOUT_MILLIS = 5000;

  private final LongSupplier clusterMillis;
  private IdRanks ranks;

  /** The rank of the latest write on each key. */
  private final KeyDates written;

  /** When the sender was last told that a write on a key had expired. */
  private final KeyDates toldOfExpiry;

  /** How many expired writes on each key it has yet to be told of. */
  private final Map<String, Integer> untold = new HashMap<>();

  private long beganMillis;
  private boolean hasWritten;
  private boolean queueTimesOut;

  /** By how much the sender's clock has been seen to be ahead. */
  private long aheadMillis;

  WriteOrder(LongSupplier clusterMillis, KeyDates.Room room) {
    this.clusterMillis = clusterMillis;
    written = new KeyDates(room);
    toldOfExpiry = new KeyDates(room);
    beganMillis = clusterMillis.getAsLong();
    ranks = new IdRanks(beganMillis);
  }

  /** A library counts as connected only once its opening commands are answered. */
  void onGreeting(boolean itsQueueTimesOut) {
    queueTimesOut = itsQueueTimesOut;
    if (!hasWritten) {
      beganMillis = clusterMillis.getAsLong();
    }
  }

  /** Takes each write's id, as it comes. */
  void onArrived(RequestId id) {
    long issuedMillis = id.issuedMillis();
    long now = clusterMillis.getAsLong();
    aheadMillis = Math.max(aheadMillis, Math.min(CLOCK_ERROR_MILLIS, issuedMillis - now));
    if (!hasWritten && isFromBefore(issuedMillis)) {
      // The library has a backlog, to which it may have added until it began to send.
      beganMillis = now;
    }
    ranks = hasWritten ? ranks : new IdRanks(beganMillis);
    ranks.onArrived(id);
    hasWritten = true;
  }

  private boolean isFromBefore(long issuedMillis) {
    return issuedMillis - aheadMillis < beganMillis;
  }

  private boolean mayBeFromBefore(long issuedMillis) {
    // Resent ids are older than they seem, so they show only a part of a clock's lead.
    long unseenLeadMillis =
        aheadMillis > PLAINLY_AHEAD_MILLIS ? CLOCK_ERROR_MILLIS - aheadMillis : 0;
    return isFromBefore(issuedMillis - unseenLeadMillis);
  }

  boolean mayBeResent(long issuedMillis) {
    long ageMillis = clusterMillis.getAsLong() - issuedMillis;
    return mayBeFromBefore(issuedMillis)
        || (queueTimesOut && ageMillis >= QUEUE_TIMEOUT_MILLIS - CLOCK_ERROR_MILLIS);
  }

  /** For a write that has just come. Until it starts, later ids can tell more of their maker. */
  BooleanSupplier isOvertaken(String key, RequestId id) {
    long latest = written.get(key);
    if (ranks.of(id) >= latest) {
      return () -> false;
    }
    boolean wasSuspect = mayBeResent(id.issuedMillis());
    return () -> (wasSuspect || mayBeFromBefore(id.issuedMillis())) && ranks.isBefore(id, latest);
  }

  /** A write has taken its place, or is sure to if any later one does. */
  void onPlaced(String key, RequestId id) {
    written.raise(key, ranks.of(id));
  }

  /** Whether it was made before its sender could know that an earlier one has expired. */
  boolean isBehindExpiry(String key, long issuedMillis) {
    return untold.containsKey(key) || issuedMillis - aheadMillis < toldOfExpiry.get(key);
  }

  /** Returns what to run when the error is sent. */
  Runnable onExpired(String key) {
    untold.merge(key, 1, Integer::sum);
    return () -> {
      untold.computeIfPresent(key, (same, count) -> count == 1 ? null : count - 1);
      toldOfExpiry.raise(key, clusterMillis.getAsLong());
    };
  }

  void close() {
    written.close();
    toldOfExpiry.close();
  }
}
