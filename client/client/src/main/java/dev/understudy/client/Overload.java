package dev.understudy.client;

/**
 * Tells an overload from a backlog that will clear. A batch, a bounded number of calls in flight
 * and what piles up in a failover all stop growing, so they are waited for. A backlog that goes on
 * growing while nodes answer would only make every call late.
 */
final class Overload {
  /** Growth must last for this part of the time-out, as a divisor. */
  private static final int GROWTH_SHARE = 10;

  /** Or for this long, if the time-out allows, since a cold caller's first calls do as much. */
  private static final long LEAST_GROWTH_NANOS = 600_000_000;

  /** A pause of a node's collector can take as long. */
  private static final long HICCUP_NANOS = 250_000_000;

  private static final long PERIOD_NANOS = 50_000_000;

  /** A shorter wait in the client is no reason to refuse, unless the time-out is short too. */
  private static final long LONG_WAIT_NANOS = 500_000_000;

  /** Once there is an overload, queues are kept this short, so that it ends with the load. */
  private static final long SHORT_WAIT_NANOS = 150_000_000;

  /** It is over after so long without a refusal, which outlasts a failover. */
  private static final long UNREFUSED_NANOS = 2_000_000_000;

  /** Or after so long without a backlog, or else each of a caller's batches would prolong it. */
  private static final long CLEAR_NANOS = 200_000_000;

  private final long growthNanos;
  private final long longWaitNanos;
  private final long usualPatienceNanos;
  private long periodEndNanos;
  private int mostOpenCalls;
  private long grownNanos;
  private long grewNanos;
  private long untilNanos;
  private long refusedNanos;
  private long lastHeldNanos = Long.MIN_VALUE;
  private long clearSinceNanos = Long.MAX_VALUE;

  Overload(long timeoutNanos) {
    growthNanos = Math.max(timeoutNanos / GROWTH_SHARE, Math.min(LEAST_GROWTH_NANOS, timeoutNanos));
    usualPatienceNanos =
        Math.max(timeoutNanos / GROWTH_SHARE, Math.min(HICCUP_NANOS, timeoutNanos / 4));
    longWaitNanos = Math.min(LONG_WAIT_NANOS, usualPatienceNanos);
  }

  long longWaitNanos() {
    return longWaitNanos;
  }

  /** How long calls may wait in a queue that the client cannot shed, as at a node. */
  long patienceNanos(long now) {
    return holds(now) ? Math.min(longWaitNanos / 2, SHORT_WAIT_NANOS) : usualPatienceNanos;
  }

  /** Whether the calls that wait need over a round trip, and over the patience, to be sent. */
  static boolean isTooMany(int waiting, int inFlight, long tookNanos, long patienceNanos) {
    return waiting >= inFlight && waiting * tookNanos >= inFlight * patienceNanos;
  }

  boolean holds(long now) {
    return now < untilNanos && now - clearSinceNanos < CLEAR_NANOS;
  }

  /**
   * Follows the backlog.
   *
   * @param clear whether no call is held back, for any reason
   * @param waitNanos the longest wait of a call that waits only for its turn, or 0 if none does
   * @param full whether only the client's limits keep the open calls from growing
   */
  void onTick(boolean clear, long waitNanos, int openCalls, boolean full, long now) {
    if (holds(now)) {
      lastHeldNanos = now;
    } else if (waitNanos >= longWaitNanos && now - waitNanos <= lastHeldNanos) {
      // A backlog that dates from the overload was only hidden, as at a new primary.
      onRefused(now);
    } else {
      untilNanos = 0;
    }
    clearSinceNanos = clear ? Math.min(clearSinceNanos, now) : Long.MAX_VALUE;
    if (openCalls < mostOpenCalls / 2) {
      mostOpenCalls = 0;
      grownNanos = 0;
    }
    if (now < periodEndNanos) {
      return;
    }
    long passedNanos = PERIOD_NANOS + Math.min(3 * PERIOD_NANOS, now - periodEndNanos);
    periodEndNanos = now + PERIOD_NANOS;
    if (waitNanos > 0 && (full || openCalls > mostOpenCalls)) {
      // Few calls come unevenly and are answered in batches, so not every period sets a record.
      long longestGapNanos = Math.max(HICCUP_NANOS, growthNanos / 3);
      grownNanos +=
          grownNanos > 0 && now - grewNanos < longestGapNanos ? now - grewNanos : passedNanos;
      grewNanos = now;
      // A failover can hide the backlog for a moment, and the overload has then not been over.
      boolean relapses =
          refusedNanos != 0 && now - refusedNanos < growthNanos && grownNanos >= HICCUP_NANOS;
      if ((relapses || grownNanos >= growthNanos) && waitNanos >= longWaitNanos()) {
        onRefused(now);
      }
    }
    mostOpenCalls = Math.max(mostOpenCalls, openCalls);
  }

  /** A call has been given up for want of a turn, so there is an overload, or still is. */
  void onRefused(long now) {
    refusedNanos = now;
    untilNanos = now + UNREFUSED_NANOS;
    clearSinceNanos = Long.MAX_VALUE;
    grownNanos = 0;
  }
}
