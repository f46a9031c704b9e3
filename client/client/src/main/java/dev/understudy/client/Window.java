package dev.understudy.client;

import dev.understudy.protocol.CallMessage.Share;

/**
 * How many calls a link may have at its node. The client can reorder or shed its own queue, but not
 * the node's, so a node with a long queue gives it a {@link Share}. The rest of this is for queues
 * that a node cannot see, as on a narrow link.
 */
final class Window {
  /** It goes below this only if a queue endangers the time-out. */
  private static final int USUAL_CALLS = 1024;

  /** Less would mistake a collection, or a wait for a core, for a queue, and starve the node. */
  private static final long QUEUE_NANOS = 80_000_000;

  /** A node that stays slow for two of these has a new usual speed, and not a queue. */
  private static final long PERIOD_NANOS = 1_000_000_000;

  int share = Share.MOST_CALLS;

  private int calls = USUAL_CALLS;
  private final Quickest quickestCall = new Quickest();
  private final Quickest quickestWrite = new Quickest();
  private long periodEndNanos;
  private int setbacks;

  /** What an answer took even with the least calls in flight, unless one has been quicker since. */
  private long unavoidableNanos;

  /** The quickest answer of this period and the one before. */
  private static final class Quickest {
    private long latestNanos = Long.MAX_VALUE;
    private long earlierNanos = Long.MAX_VALUE;

    void beginPeriod() {
      earlierNanos = latestNanos;
      latestNanos = Long.MAX_VALUE;
    }

    void add(long tookNanos) {
      latestNanos = Math.min(latestNanos, tookNanos);
    }

    long nanosOr(long otherNanos) {
      long nanos = Math.min(latestNanos, earlierNanos);
      return nanos == Long.MAX_VALUE ? otherNanos : nanos;
    }
  }

  int calls() {
    return Math.min(calls, share);
  }

  /**
   * Doubles in each round trip while it is in use and answers are prompt, and else shrinks.
   *
   * @param patienceNanos how long a queue the client can afford
   */
  void onAnswered(long tookNanos, boolean isWrite, int inUse, long patienceNanos, long now) {
    if (now >= periodEndNanos) {
      periodEndNanos = now + PERIOD_NANOS;
      quickestCall.beginPeriod();
      quickestWrite.beginPeriod();
    }
    quickestCall.add(tookNanos);
    if (isWrite) {
      quickestWrite.add(tookNanos);
    }
    long usualNanos = quickestCall.nanosOr(tookNanos);
    unavoidableNanos =
        inUse <= Share.LEAST_CALLS ? usualNanos : Math.min(unavoidableNanos, tookNanos);
    long queuedNanos = tookNanos - unavoidableNanos;
    if (queuedNanos > patienceNanos) {
      onTooSlow(inUse);
    } else if (calls < USUAL_CALLS) {
      calls += queuedNanos < patienceNanos / 2 ? 1 : 0;
    } else {
      // A sync is no queue. Writes and the reads behind them wait for one, but some reads do not.
      boolean isPrompt = tookNanos - QUEUE_NANOS < quickestWrite.nanosOr(usualNanos);
      boolean grows = isPrompt && 2 * inUse >= calls;
      resize(Math.max(USUAL_CALLS, calls + (grows ? 1 : -1)));
    }
  }

  /** Halves in a round trip. */
  void onTooSlow(int inUse) {
    resize(Math.min(calls, inUse) - (++setbacks & 1));
  }

  private void resize(int wanted) {
    calls = Math.max(Share.LEAST_CALLS, Math.min(Share.MOST_CALLS, wanted));
  }
}
