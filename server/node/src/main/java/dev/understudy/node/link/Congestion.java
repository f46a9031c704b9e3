package dev.understudy.node.link;

import dev.understudy.node.Timing;

/**
 * Whether one connection is slow only because it has much to carry: pieces of long frames arrive at
 * either end, while heartbeats wait behind them. Times are on the awake clock.
 */
final class Congestion {
  /** In setbacks. A full link loses packets, so its connections stand still now and then. */
  static final int PATIENCE_SETBACKS = 3;

  private final Timing timing;
  private long piecesHere;
  private long piecesThere;
  private long beganAt;
  private long lastsUntil;
  private boolean harmful;

  Congestion(Timing timing) {
    this.timing = timing;
  }

  /** How many pieces this end has received, which its heartbeats tell the other. */
  long piecesHere() {
    return piecesHere;
  }

  void onPiece() {
    piecesHere++;
  }

  /** Returns whether the peer has received more than it last said. */
  boolean onPeerCounted(long pieces) {
    boolean more = pieces > piecesThere;
    piecesThere = pieces;
    return more;
  }

  /** Pieces have moved while a heartbeat was late. */
  void prolong(long awake) {
    if (!lasts(awake)) {
      beganAt = awake;
      harmful = false;
    }
    lastsUntil = awake + PATIENCE_SETBACKS * timing.setbackNanos();
  }

  boolean lasts(long awake) {
    return awake < lastsUntil;
  }

  long ageNanos(long awake) {
    return lasts(awake) ? awake - beganAt : 0;
  }

  void markHarmful() {
    harmful = true;
  }

  /** Whether some partition has waited for it too long, and could do without the peer. */
  boolean isHarmful(long awake) {
    return harmful && lasts(awake);
  }
}
