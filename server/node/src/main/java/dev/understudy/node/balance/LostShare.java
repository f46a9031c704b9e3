package dev.understudy.node.balance;

import dev.understudy.node.link.Link;
import java.util.Collection;

/**
 * The share of its time for which this node's loop has lately stood still. On shared hosts every
 * node loses some, so it counts only against what its peers lose.
 */
final class LostShare {
  private static final double SPAN_NANOS = 1e9;
  private static final long USUAL_TURN_NANOS = 4_000_000;

  /** By chance, equal nodes lose up to twice their median, and one long pause beyond that. */
  private static final int CHANCE_FACTOR = 2;

  private static final int CHANCE_PERCENT = 12;

  /** By then a few stops in a row have been forgotten. */
  private static final long LASTING_NANOS = 700_000_000L;

  /** A node that loses more than this, and more than most, would be as slow as before. */
  private static final int SLIGHT_PERCENT = 10;

  private double share;
  private int toldPercent;
  private int usualPercent;
  private long outstandingNanos;

  /** Without a queue it must lose more to stand out, as its own long turns count as lost too. */
  void onTick(long lateNanos, long elapsedNanos, boolean hasAQueue, Collection<Link> links) {
    double lost =
        (double) Math.max(0, lateNanos - USUAL_TURN_NANOS) / (double) Math.max(1, elapsedNanos);
    share += (1 - Math.exp(-(double) elapsedNanos / SPAN_NANOS)) * (lost - share);
    int[] peers =
        links.stream().filter(Link::isWell).mapToInt(Link::lostPercent).sorted().toArray();
    usualPercent = peers.length == 0 ? 0 : peers[peers.length / 2];
    outstandingNanos =
        standsOut(hasAQueue ? percent() : percent() - CHANCE_PERCENT)
            ? outstandingNanos + Math.min(elapsedNanos, LASTING_NANOS / 4)
            : 0;
  }

  /** Follows the share in steps, as each peer pays a message for a new figure. */
  int toldPercent() {
    if (Math.abs(percent() - toldPercent) >= 3 + toldPercent / 8) {
      toldPercent = percent();
    }
    return toldPercent;
  }

  int percent() {
    return (int) (100 * share);
  }

  /** Whether a node that loses so much is worse off than its peers. */
  boolean standsOut(int percent) {
    return percent >= CHANCE_PERCENT + CHANCE_FACTOR * usualPercent;
  }

  /** Whether this node has been for a while, so that its stops are likely to go on. */
  boolean isStarved() {
    return outstandingNanos >= LASTING_NANOS;
  }

  boolean isUsual() {
    return percent() < Math.max(SLIGHT_PERCENT, usualPercent + usualPercent / 2);
  }

  /** The queue that stops have left, and that will go by itself. */
  double passingMillis() {
    return isStarved() ? 0 : share * SPAN_NANOS / 1e6;
  }
}
