package dev.understudy.node.balance;

import dev.understudy.node.link.PeerMessage.Load;

/**
 * Judges the move of some work from one node's primaries to another's. A node's load is the share
 * of its busiest thread. The journal's one-rule-for-slow-machines.md has the reasons for the
 * numbers.
 *
 * @param usualWorkMicros what the giver's peers lead, on average
 */
record MoveRule(Load from, Load to, long usualWorkMicros) {
  /** A turn of an idle loop. Turns grow with the load, as each takes what came during the last. */
  private static final double TURN_MILLIS = 5;

  /** Batches make a busy thread's share misleading, so beyond this only its queue counts. */
  private static final double MOST_TRUSTED_LOAD = 0.8;

  /** Equal nodes differ by up to the 8 ms for which some gather work and others do not. */
  private static final double MARGIN_MILLIS = 10;

  private static final double MARGIN_SHARE = 0.25;

  /** Up to this load, nodes are evened out by their counts alone. */
  private static final double EASY_LOAD = 0.5;

  private static final double FULL_LOAD = 0.85;
  private static final double NEVER_IDLE_LOAD = 0.95;

  /** Near the peak, equal nodes' queues differ widely, but their work by less than this. */
  private static final double CLEARLY_LESS_WORK = 0.8;

  /** A node with a longer queue has no room, however much longer another's is. */
  private static final long SHORT_QUEUE_MICROS = 40_000;

  /** What each call of that work gains. It is negative for a move that is not worth its pause. */
  double gainMillis(long workMicros) {
    double here = waitMillis(from, 0);
    // A hot partition takes its queue along, so it moves only away from other work.
    double there =
        waitMillis(to, cost(workMicros)) + share(workMicros) * millis(from.queueMicros());
    double margin = MARGIN_MILLIS + MARGIN_SHARE * Math.min(here, there);
    return hasRoom(workMicros) ? here - there - margin : -margin;
  }

  /**
   * Whether the move may be made just for even counts. Cold code makes work costly, so a node that
   * has started stops at a small share until it is warm.
   */
  boolean mayEven(long workMicros) {
    double after = load(to) + cost(workMicros);
    return new MoveRule(to, from, usualWorkMicros).gainMillis(0) < 0
        && to.queueMicros() < SHORT_QUEUE_MICROS
        && (after <= EASY_LOAD
            || (workAfter(workMicros) <= 1 && after <= Math.max(MOST_TRUSTED_LOAD, load(from))));
  }

  /** Batches grow with the load, so a thread that is ever idle may have more room than it shows. */
  private boolean hasRoom(long workMicros) {
    return to.queueMicros() < SHORT_QUEUE_MICROS
        && (load(to) + cost(workMicros) <= FULL_LOAD
            || (load(to) < NEVER_IDLE_LOAD && workAfter(workMicros) <= CLEARLY_LESS_WORK));
  }

  /** What the receiver would lead, as a share of what the giver leads now. */
  private double workAfter(long workMicros) {
    return (double) (to.workMicros() + workMicros) / (double) Math.max(1, from.workMicros());
  }

  /** A node that leads little is busy as a backup, and that stays with it. */
  private double share(long workMicros) {
    return (double) workMicros / (double) Math.max(1, Math.max(from.workMicros(), usualWorkMicros));
  }

  private double cost(long workMicros) {
    return share(workMicros) * load(from);
  }

  /** The receiver's load once it has that work, until it has said so itself. */
  int busyPercentWith(long workMicros) {
    return (int) Math.round(100 * (load(to) + cost(workMicros)));
  }

  private static double waitMillis(Load node, double moreCost) {
    double turn = TURN_MILLIS / (1 - Math.min(MOST_TRUSTED_LOAD, load(node) + moreCost));
    return millis(node.queueMicros()) + turn;
  }

  private static double load(Load node) {
    return node.busyPercent() / 100.0;
  }

  private static double millis(long micros) {
    return (double) micros / 1000;
  }
}
