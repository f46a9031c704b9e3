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

  /** How long a call that comes now is likely to wait, or 0 unless a queue has lasted. */
  long waitNanos() {
    return waitNanos;
  }

  /** A connection is given time to hear of its share, unless the queue is far too long. */
  boolean isExceededBy(int own) {
    return own > calls && waitNanos > 4 * QUEUE_NANOS;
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
    boolean standsStill = answered == 0 && waitNanos > 0;
    if (!standsStill && (waitNanos > QUEUE_NANOS || calls < Share.MOST_CALLS)) {
      // With no queue the node has room, even if calls spend all their time on the way.
      int least = waitNanos == 0 ? calls + calls / 4 : Share.LEAST_CALLS;
      long fair = Math.round(fairCalls((double) answered / (double) passedNanos));
      calls = (int) Math.min(Share.MOST_CALLS, Math.max(least, fair));
    }
    reviewedNanos = now;
    noteMostOpen();
    answered = 0;
    socketWaitNanos = 0;
  }

  private double fairCalls(double answersEachNano) {
    double beingServed = Math.max(0, (double) open - answersEachNano * (double) waitNanos);
    // Connections with equal numbers count as one each, and those with far fewer as hardly any.
    double rivals = mostOpen == 0 ? 1 : (double) (mostOpen * mostOpen) / (double) squaresAtMost;
    return (beingServed + answersEachNano * QUEUE_NANOS) / rivals;
  }
}
