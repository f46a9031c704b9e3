package dev.understudy.client;

/**
 * Shares a fixed rate of dials among the links that have failed, in the order of their failures.
 * Each success lets several more go at once, so that a fleet that returns is soon found.
 */
final class Redials {
  private static final long NANOS_EACH = 2_000_000;

  /** More than a rack, whose links therefore do not wait for each other at first. */
  private static final int BURST = 100;

  private static final int TURNS_FOR_A_SUCCESS = 4;

  private long lastTicket;
  private long served;
  private long servedAtNanos;

  long takeTicket(long now) {
    advance(now);
    return ++lastTicket;
  }

  boolean isDue(long ticket, long now) {
    advance(now);
    return ticket <= served;
  }

  void onSuccess() {
    served += TURNS_FOR_A_SUCCESS;
  }

  private void advance(long now) {
    long turns = Math.max(0, now - servedAtNanos) / NANOS_EACH;
    servedAtNanos += turns * NANOS_EACH;
    served = Math.min(served + turns, lastTicket + BURST);
  }
}
