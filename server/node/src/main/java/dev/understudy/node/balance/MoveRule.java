package dev.understudy.node.balance;

import dev.understudy.node.link.PeerMessage.Load;

/**
 * Judges the move of some work from one node's primaries to another's. A node's load is the share
 * of its busiest thread. The journal's one-rule-for-slow-machines.md has the reasons for the
 * numbers.
 */
record MoveRule(Giver giver, Load to) {
  /** A turn of an idle loop. Turns grow with the load, as each takes what came during the last. */
  private static final double TURN_MILLIS = 5;

  /** Batches make a busy thread's share misleading, so beyond this only its queue counts. */
  private static final double MOST_TRUSTED_LOAD = 0.8;

  /** Equal nodes differ by up to the 8 ms for which some gather work and others do not. */
  private static final double MARGIN_MILLIS = 10;

  private static final double MARGIN_SHARE = 0.25;

  private static final double LATER_CALLS_MARGIN_MILLIS = 50;
  private static final double PEAK_MARGIN_MILLIS = 150;

  /** Chance leaves a node at its peak no less load than this, nor less of another's work. */
  private static final double STARVED_LOAD = 0.3;

  private static final double STARVED_WORK = 0.4;

  /** Up to this load, nodes are evened out by their counts alone. */
  private static final double EASY_LOAD = 0.5;

  private static final double FULL_LOAD = 0.85;
  private static final double NEVER_IDLE_LOAD = 0.95;

  /** Near the peak, equal nodes' queues differ widely, but their work by less than this. */
  private static final double CLEARLY_LESS_WORK = 0.8;

  /** A node with a longer queue has no room, however much longer another's is. */
  private static final long SHORT_QUEUE_MICROS = 40_000;

  /** A stuck giver tries a peer whose queue is this small a part of its own. */
  private static final int SHORTER_DIVISOR = 4;

  /** The same if that peer is never idle. It may only be waiting for a core. */
  private static final int FAR_SHORTER_DIVISOR = 10;

  private static final double SMALL_COST = 0.1;

  /**
   * The node that the work leaves.
   *
   * @param usualWorkMicros what its peers lead, on average
   * @param isStuck whether its queue has stayed very long
   * @param losesTime whether its loop is held up, or its peers do without it
   */
  record Giver(
      Load load, long usualWorkMicros, boolean isStuck, boolean losesTime, boolean hasLaterCalls) {
    /** A node that leads little is busy as a backup, and that stays with it. */
    long fullWorkMicros() {
      return Math.max(1, Math.max(load.workMicros(), usualWorkMicros));
    }
  }

  /** What each call of that work gains. It is negative for a move that is not worth its pause. */
  double gainMillis(long workMicros) {
    double here = waitMillis(giver.load, 0);
    // A hot partition takes its queue along, so it moves only away from other work.
    double there =
        waitMillis(to, cost(workMicros)) + share(workMicros) * millis(giver.load.queueMicros());
    double margin = MARGIN_MILLIS + MARGIN_SHARE * Math.min(here, there);
    double beyondChance = here - waitMillis(to, 0) - leastMarginMillis();
    return hasRoom(workMicros) || isWorthATry(workMicros)
        ? Math.min(here - there - margin, beyondChance)
        : -margin;
  }

  /**
   * Whether the move may be made just for even counts. Cold code makes work costly, so a node that
   * has started stops at a small share until it is warm.
   */
  boolean mayEven(long workMicros) {
    double after = load(to) + cost(workMicros);
    return new MoveRule(new Giver(to, giver.usualWorkMicros, false, true, false), giver.load)
                .gainMillis(0)
            < 0
        && to.queueMicros() < SHORT_QUEUE_MICROS
        && (after <= EASY_LOAD
            || (workAfter(workMicros) <= 1
                && after <= Math.max(MOST_TRUSTED_LOAD, load(giver.load))));
  }

  /** Batches grow with the load, so a thread that is ever idle may have more room than it shows. */
  private boolean hasRoom(long workMicros) {
    return to.queueMicros() < SHORT_QUEUE_MICROS
        && (load(to) + cost(workMicros) <= FULL_LOAD
            || (load(to) < NEVER_IDLE_LOAD && workAfter(workMicros) <= CLEARLY_LESS_WORK));
  }

  /**
   * A busy node's queue may mean nothing. Timers and messages keep it at some length on purpose.
   * And callers that wait for their answers pile up at whichever node is a little slower just then,
   * and leave the others partly idle.
   */
  private double leastMarginMillis() {
    if (giver.losesTime || load(giver.load) <= EASY_LOAD) {
      return MARGIN_MILLIS;
    }
    if (load(to) > STARVED_LOAD && workAfter(0) > STARVED_WORK) {
      return PEAK_MARGIN_MILLIS;
    }
    return giver.hasLaterCalls ? LATER_CALLS_MARGIN_MILLIS : MARGIN_MILLIS;
  }

  /** On a fleet of noisy machines, no peer may ever look well. */
  private boolean isWorthATry(long workMicros) {
    int divisor = load(to) < NEVER_IDLE_LOAD ? SHORTER_DIVISOR : FAR_SHORTER_DIVISOR;
    return giver.isStuck
        && to.queueMicros() < giver.load.queueMicros() / divisor
        && cost(workMicros) <= SMALL_COST;
  }

  /** What the receiver would lead, as a share of what the giver leads now. */
  private double workAfter(long workMicros) {
    return (double) (to.workMicros() + workMicros) / (double) Math.max(1, giver.load.workMicros());
  }

  private double share(long workMicros) {
    return (double) workMicros / (double) giver.fullWorkMicros();
  }

  private double cost(long workMicros) {
    return share(workMicros) * load(giver.load);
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
