package dev.understudy.gateway;

import dev.understudy.runtime.SendBudget;
import dev.understudy.service.Signature;
import java.util.HashMap;
import java.util.Map;

/** The memory that one thread's connections together may hold. */
final class Budget {
  private static final int FIRST_GUESS_BYTES = 256 << 10;

  final Pool commands;

  /** Results that wait for earlier replies, or for their client to read. */
  final Pool results;

  /** Replies that the socket has not taken yet. */
  final SendBudget unsent = new SendBudget();

  private final Map<Integer, Integer> recentResultBytes = new HashMap<>();

  Budget(long bytesEach) {
    commands = new Pool(bytesEach);
    results = new Pool(bytesEach);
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
