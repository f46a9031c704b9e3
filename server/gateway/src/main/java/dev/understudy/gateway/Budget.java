package dev.understudy.gateway;

import dev.understudy.runtime.SendBudget;
import dev.understudy.service.Signature;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The memory that one thread's connections together may hold. */
final class Budget {
  private static final int FIRST_GUESS_BYTES = 256 << 10;

  final Pool commands;

  /** Results that wait for earlier replies, or for their client to read. */
  final Pool results;

  /** Replies that the socket has not taken yet. */
  final SendBudget unsent = new SendBudget();

  /** The connections that have taken from {@link #results}. */
  final Set<ResultHolder> resultHolders = new LinkedHashSet<>();

  /** The connections that are in the middle of a command, those that began first in front. */
  final Set<CommandAssembler> halfSent = new LinkedHashSet<>();

  /** What all connections have read and not started. */
  long readAheadBytes;

  /** The one that held the most of that when it last asked. */
  @Nullable ReadAhead furthestAhead;

  private final Map<Integer, Integer> recentResultBytes = new HashMap<>();

  interface ResultHolder {
    long heldResultBytes();

    /** Gives back at least that much, or all that it holds. */
    void dropResults(long bytes);
  }

  Budget(long bytesEach) {
    commands = new Pool(bytesEach);
    results = new Pool(bytesEach);
  }

  /** Takes room for a result that cannot be had again, from those who hold more if need be. */
  boolean takeForResult(ResultHolder taker, int bytes) {
    while (!results.take(bytes)) {
      ResultHolder greediest =
          resultHolders.stream()
              .max(Comparator.comparingLong(ResultHolder::heldResultBytes))
              .orElse(taker);
      if (greediest.heldResultBytes() <= taker.heldResultBytes() + bytes) {
        return false;
      }
      greediest.dropResults(bytes);
    }
    return true;
  }

  /** About the largest that the method has returned lately. */
  int expectedResultBytes(Signature method) {
    return recentResultBytes.getOrDefault(method.id(), FIRST_GUESS_BYTES);
  }

  void onResult(Signature method, int bytes) {
    int expected = expectedResultBytes(method);
    if (bytes != expected) {
      recentResultBytes.put(method.id(), Math.max(bytes, expected - 1 - expected / 8));
    }
  }

  /** Counts bytes against a limit. */
  static final class Pool {
    private final long limit;
    private long used;

    private Pool(long limit) {
      this.limit = limit;
    }

    long limit() {
      return limit;
    }

    long free() {
      return limit - used;
    }

    boolean take(long bytes) {
      return takeWithin(limit, bytes);
    }

    /** For what can be had again, which must leave room for what cannot. */
    boolean takeFromFirstHalf(long bytes) {
      return takeWithin(limit / 2, bytes);
    }

    private boolean takeWithin(long most, long bytes) {
      if (used + bytes > most) {
        return false;
      }
      used += bytes;
      return true;
    }

    void giveBack(long bytes) {
      used -= bytes;
    }
  }
}
