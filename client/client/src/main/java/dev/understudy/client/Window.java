package dev.understudy.client;

import dev.understudy.protocol.CallMessage;

/**
 * How many calls a link may have at its node: enough to keep the node busy, and so few that they
 * queue there only briefly. The client can reorder its own queue, but not the node's.
 */
final class Window {
  private static final int LEAST_CALLS = 1024;
  private static final int MOST_CALLS = 16_384;

  /** Less would mistake a collection, or a wait for a core, for a queue, and starve the node. */
  private static final long QUEUE_NANOS = 80_000_000;

  /** A node that stays slow for two of these has a new usual speed, and not a queue. */
  private static final long PERIOD_NANOS = 1_000_000_000;

  /** A crowd of clients that each had the least would queue at the node for seconds. */
  private static final int LEAST_CROWDED_CALLS = CallMessage.Response.FEW_CALLS;

  /** In a crowd it grows by one for so many answers, so about one attempt in as many is refused. */
  private static final int CROWDED_ANSWERS_A_STEP = 16;

  private int calls = LEAST_CALLS;
  private long quickestNanos = Long.MAX_VALUE;
  private long quickestBeforeNanos = Long.MAX_VALUE;
  private long periodEndNanos;
  private long crowdedUntilNanos;
  private int crowdedAnswers;

  int calls() {
    return calls;
  }

  /** Doubles in each round trip while it is in use and answers are prompt, and else shrinks. */
  void onAnswered(long tookNanos, int inUse, long now) {
    if (now >= periodEndNanos) {
      periodEndNanos = now + PERIOD_NANOS;
      quickestBeforeNanos = quickestNanos;
      quickestNanos = Long.MAX_VALUE;
    }
    quickestNanos = Math.min(quickestNanos, tookNanos);
    boolean prompt = tookNanos - QUEUE_NANOS < Math.min(quickestNanos, quickestBeforeNanos);
    int step = prompt && 2 * inUse >= calls ? 1 : -1;
    if (now < crowdedUntilNanos) {
      calls += ++crowdedAnswers % CROWDED_ANSWERS_A_STEP == 0 ? step : 0;
      calls = Math.max(LEAST_CROWDED_CALLS, Math.min(MOST_CALLS, calls));
    } else if (calls < LEAST_CALLS) {
      // The crowd may still be there, and a leap would have most of a window refused.
      calls++;
    } else {
      calls = Math.max(LEAST_CALLS, Math.min(MOST_CALLS, calls + step));
    }
  }

  /**
   * Shrinks to what a node has kept, which refused a call because it has too many clients' calls.
   */
  void onCrowded(int kept, long now) {
    calls = Math.max(LEAST_CROWDED_CALLS, Math.min(calls - 1, kept));
    crowdedUntilNanos = now + PERIOD_NANOS;
  }
}
