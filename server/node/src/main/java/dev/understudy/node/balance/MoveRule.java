package dev.understudy.node.balance;

import dev.understudy.node.link.PeerMessage.Load;

/**
 * What each call gains, in milliseconds, if its partition's primary moves. A cost is a share of a
 * node's busiest thread. The journal's one-rule-for-slow-machines.md has the reasons for the
 * numbers.
 */
final class MoveRule {
  /** A turn of an idle loop. Turns grow with the load, as each takes what came during the last. */
  private static final double TURN_MILLIS = 2;

  /** Batches make a busy thread's share misleading, so beyond this only its queue counts. */
  private static final double MOST_TRUSTED_LOAD = 0.8;

  /** Equal nodes differ by up to the 8 ms for which some gather work and others do not. */
  private static final double MARGIN_MILLIS = 10;

  private static final double MARGIN_SHARE = 0.25;

  /** In margins. Under 2, so that a move and its reverse cannot both gain. */
  private static final double EVENING_BONUS = 1.5;

  /** Counts that differ by less than this part of the lower are even enough. */
  private static final int EVEN_DIVISOR = 8;

  private static final double FULL_LOAD = 0.9;
  private static final double NEVER_IDLE_LOAD = 0.95;
  private static final double SMALL_COST = 0.1;
  private static final long SHORT_QUEUE_MICROS = 20_000;

  /** A longer queue is short only if it is this small a part of the giver's. */
  private static final int SHORTER_DIVISOR = 4;

  private MoveRule() {}

  /**
   * It is negative for a move that is not worth its pause.
   *
   * @param share of the giver's requests, which take as much of its work and its queue along
   */
  static double gainMillis(Load from, Load to, double share, boolean evensCounts) {
    double cost = share * load(from, 0);
    double here = waitMillis(from, 0);
    double there = waitMillis(to, cost) + share * (double) from.queueMicros() / 1000;
    double margin = MARGIN_MILLIS + MARGIN_SHARE * Math.min(here, there);
    double gain = here - there - margin;
    // A node with cold code shows no queue until it is overwhelmed.
    boolean staysEasier = load(to, cost) <= Math.max(MOST_TRUSTED_LOAD, load(from, 0));
    gain += evensCounts && staysEasier ? EVENING_BONUS * margin : 0;
    return hasRoom(from, to, cost) ? gain : Math.min(gain, -margin);
  }

  /** By how many primaries the first leads more than would be even enough. */
  static int surplus(Load from, Load to) {
    return from.primaries() - to.primaries() - 1 - to.primaries() / EVEN_DIVISOR;
  }

  /**
   * Batches grow with the load, so a thread that is ever idle may have more room than it shows. It
   * is tried with a little.
   */
  private static boolean hasRoom(Load from, Load to, double cost) {
    boolean mayBeTried = cost <= SMALL_COST && load(to, 0) < NEVER_IDLE_LOAD;
    return to.queueMicros() < Math.max(SHORT_QUEUE_MICROS, from.queueMicros() / SHORTER_DIVISOR)
        && (load(to, cost) <= FULL_LOAD || mayBeTried);
  }

  private static double waitMillis(Load node, double moreCost) {
    double turn = TURN_MILLIS / (1 - Math.min(MOST_TRUSTED_LOAD, load(node, moreCost)));
    return (double) node.queueMicros() / 1000 + turn;
  }

  private static double load(Load node, double moreCost) {
    return node.busyPercent() / 100.0 + moreCost;
  }
}
