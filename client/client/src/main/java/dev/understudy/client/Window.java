package dev.understudy.client;

import dev.understudy.protocol.CallMessage;

/**
 * How many calls a link may have at its node: enough to keep the node busy, and so few that they
 * queue there only briefly. The client can reorder or shed its own queue, but not the node's.
 */
final class Window {
  private static final int LEAST_CALLS = CallMessage.Response.FEW_CALLS;

  /** It goes below this only if the node asks for that, or its queue endangers the time-out. */
  private static final int USUAL_CALLS = 1024;

  private static final int MOST_CALLS = 16_384;

  /** Less would mistake a collection, or a wait for a core, for a queue, and starve the node. */
  private static final long QUEUE_NANOS = 80_000_000;

  /** A node that stays slow for two of these has a new usual speed, and not a queue. */
  private static final long PERIOD_NANOS = 1_000_000_000;

  /** In a crowd it grows by one for so many answers, so about one attempt in as many is refused. */
  private static final int CROWDED_ANSWERS_A_STEP = 16;

  private int calls = USUAL_CALLS;
  private long quickestNanos = Long.MAX_VALUE;
  private long quickestBeforeNanos = Long.MAX_VALUE;
  private long periodEndNanos;
  private long crowdedSinceNanos;
  private long crowdedUntilNanos;
  private int answers;

  /** What an answer took even with the least calls in flight, unless one has been quicker since. */
  private long unavoidableNanos;

  int calls() {
    return calls;
  }

  /**
   * Doubles in each round trip while it is in use and answers are prompt, and else shrinks.
   *
   * @param patienceNanos how long a queue the client can afford
   */
  void onAnswered(long tookNanos, int inUse, long patienceNanos, long now) {
    if (now >= periodEndNanos) {
      periodEndNanos = now + PERIOD_NANOS;
      quickestBeforeNanos = quickestNanos;
      quickestNanos = Long.MAX_VALUE;
    }
    quickestNanos = Math.min(quickestNanos, tookNanos);
    long usualNanos = Math.min(quickestNanos, quickestBeforeNanos);
    unavoidableNanos = inUse <= LEAST_CALLS ? usualNanos : Math.min(unavoidableNanos, tookNanos);
    long queuedNanos = tookNanos - unavoidableNanos;
    boolean isFilled = 2 * inUse >= calls;
    if (queuedNanos > patienceNanos) {
      onTooSlow(inUse);
    } else if (now < crowdedUntilNanos || queuedNanos > patienceNanos / 2) {
      resize(isFilled && ++answers % CROWDED_ANSWERS_A_STEP == 0 ? calls + 1 : calls);
    } else if (calls < USUAL_CALLS) {
      // The crowd may still be there, and a leap would have most of a window refused.
      calls++;
    } else {
      boolean prompt = tookNanos - QUEUE_NANOS < usualNanos;
      resize(Math.max(USUAL_CALLS, calls + (prompt && isFilled ? 1 : -1)));
    }
  }

  /** Halves in a round trip. */
  void onTooSlow(int inUse) {
    resize(Math.min(calls, inUse) - (++answers & 1));
  }

  /** Shrinks to what a node has kept, which refused a call because it has too many. */
  void onCrowded(int kept, long now) {
    resize(Math.min(calls - 1, kept));
    crowdedSinceNanos = now - crowdedUntilNanos > PERIOD_NANOS ? now : crowdedSinceNanos;
    // A queue that has only just formed, as after a failover, is likely to go as soon.
    crowdedUntilNanos = now + Math.min(PERIOD_NANOS, QUEUE_NANOS + now - crowdedSinceNanos);
  }

  private void resize(int wanted) {
    calls = Math.max(LEAST_CALLS, Math.min(MOST_CALLS, wanted));
  }
}
