package dev.understudy.node.calls;

import dev.understudy.protocol.CallMessage.Share;

/**
 * How many calls each connection may have at this node. There is no limit until a long queue has
 * lasted. Then all together may have the calls that are being served, and as many more as the node
 * answers in {@link #QUEUE_NANOS}. See journal/shares.md.
 */
final class Shares {
  /** A longer queue makes the node no busier, and only makes every answer later. */
  static final long QUEUE_NANOS = 100_000_000;

  private int calls = Share.MOST_CALLS;
  private long open;

  /** The sum of the squares of each connection's open calls. */
  private long squares;

  /** Those two when most were open since the last review. Calls come and go in waves. */
  private long mostOpen;

  private long squaresAtMost;

  /** The most writes that were held for a saturated member since the last review. */
  private int mostHeld;

  /** Answers come in bursts while writes are held, so their rate is taken over several reviews. */
  private double usualAnswersEachNano;

  private long answered;
  private long reviewedNanos;
  private long socketWaitNanos;
  private long waitNanos;

  int calls() {
    return calls;
  }

  /** Notes a call on a connection that now has so many open. */
  void onOpened(int own) {
    open++;
    squares += 2L * own - 1;
    if (open > mostOpen) {
      noteMostOpen();
    }
  }

  private void noteMostOpen() {
    mostOpen = open;
    squaresAtMost = squares;
  }

  /** The reverse. */
  void onEnded(int own, boolean served) {
    open--;
    squares -= 2L * own + 1;
    answered += served ? 1 : 0;
  }

  /** A crowd has kept some connection from being read out for so long. */
  void onSocketWait(long nanos) {
    socketWaitNanos = Math.max(socketWaitNanos, nanos);
  }

  void onHeld(int writes) {
    mostHeld = Math.max(mostHeld, writes);
  }

  /** How long a call that comes now is likely to wait, or 0 unless a queue has lasted. */
  long waitNanos() {
    return waitNanos;
  }

  /** A connection is given time to hear of its share, unless the queue is far too long. */
  boolean isExceededBy(int own) {
    return own > calls && waitNanos > 4 * QUEUE_NANOS;
  }

  /** Whether so many open calls are under half of what the average call's connection has. */
  boolean isLight(int own) {
    return 2 * own * open < squares;
  }

  void makeLeast() {
    calls = Share.LEAST_CALLS;
  }

  void onTick(long workerWaitNanos, long now) {
    long passedNanos = now - reviewedNanos;
    if (passedNanos < QUEUE_NANOS) {
      return;
    }
    waitNanos = Math.max(workerWaitNanos, socketWaitNanos);
    double answersEachNano = (double) answered / (double) passedNanos;
    usualAnswersEachNano += (answersEachNano - usualAnswersEachNano) / 8;
    long queueNanos = waitNanos;
    if (mostHeld > 0) {
      answersEachNano = Math.max(usualAnswersEachNano, 1.0 / QUEUE_NANOS);
      queueNanos += (long) (mostHeld / answersEachNano);
    }
    boolean standsStill = answered == 0 && queueNanos > 0;
    if (!standsStill && (queueNanos > QUEUE_NANOS || calls < Share.MOST_CALLS)) {
      // With no queue the node has room, even if calls spend all their time on the way.
      int least = queueNanos == 0 ? calls + calls / 4 : Share.LEAST_CALLS;
      long fair = Math.round(fairCalls(answersEachNano, queueNanos));
      calls = (int) Math.min(Share.MOST_CALLS, Math.max(least, fair));
    }
    mostHeld = 0;
    reviewedNanos = now;
    noteMostOpen();
    answered = 0;
    socketWaitNanos = 0;
  }

  private double fairCalls(double answersEachNano, long queueNanos) {
    double beingServed = Math.max(0, (double) open - answersEachNano * (double) queueNanos);
    // Connections with equal numbers count as one each, and those with far fewer as hardly any.
    double rivals = mostOpen == 0 ? 1 : (double) (mostOpen * mostOpen) / (double) squaresAtMost;
    return (beingServed + answersEachNano * QUEUE_NANOS) / rivals;
  }
}
