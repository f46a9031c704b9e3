package dev.understudy.node.balance;

import dev.understudy.node.link.PeerMessage.Load;

/**
 * Judges the move of some work from one node's primaries to another's. A node's load is the share
 * of its busiest thread. The journal's one-rule-for-slow-machines.md has the reasons for the
 * numbers.
 *
 * @param recentLoad the receiver's highest of the last seconds
 * @param givenMicros the work that it has just been given, which its figures count already
 */
record MoveRule(Giver giver, Load to, double recentLoad, long givenMicros) {
  /** Batches make a busy thread's share misleading, so beyond this only its queue counts. */
  private static final double MOST_TRUSTED_LOAD = 0.8;

  /** Healthy nodes keep calls waiting on purpose, to gather work or to run timers in between. */
  private static final double MARGIN_MILLIS = 20;

  private static final double MARGIN_SHARE = 0.25;

  private static final double IDLE_SPREAD_MILLIS = 0.25;

  /** Chance fills a node only with the calls that are in flight, and leaves few in its clients. */
  private static final long MOST_BY_CHANCE_MICROS = 150_000;

  private static final long MOST_HELD_BY_CHANCE_MICROS = 50_000;

  /** Enough for a starved node to shed, and for one that has begun to go on until it has room. */
  private static final double FEARED_MILLIS = 35;

  /** Chance leaves a node no less of an equal one's work than this. */
  private static final double LEAST_WORK_BY_CHANCE = 0.6;

  /** Up to this load, nodes are evened out by their counts alone. */
  private static final double EASY_LOAD = 0.5;

  private static final double FULL_LOAD = 0.85;
  private static final double NEVER_IDLE_LOAD = 0.95;

  /** A peer that was in the same overload counts as busier until that has ended everywhere. */
  private static final double RESTED_LOAD = 0.9;

  /** Near the peak, equal nodes' queues differ widely, but their work by less than this. */
  private static final double CLEARLY_LESS_WORK = 0.8;

  /** A node with a longer queue has no room, however much longer another's is. */
  static final long SHORT_QUEUE_MICROS = 40_000;

  /** A node is stuck if it keeps one as long. */
  static final long LONG_QUEUE_MICROS = 300_000;

  /** A stuck giver tries a peer whose queue is this small a part of its own. */
  private static final int SHORTER_DIVISOR = 4;

  private static final double SMALL_COST = 0.1;

  /**
   * The node that the work leaves.
   *
   * @param standingMicros the least that its calls have lately waited
   * @param heldMicros the least that its clients have lately held writes back
   * @param usualWorkMicros what its peers lead, on average
   * @param isStuck whether its queue has stayed very long
   * @param isShedding whether it has begun. It goes on until it has room for a burst.
   * @param isStarved whether it keeps losing far more time than its peers. Its queue then empties
   *     between the stops, and each pass of a call may meet one.
   */
  record Giver(
      Load load,
      long standingMicros,
      long heldMicros,
      long usualWorkMicros,
      boolean isStuck,
      boolean isShedding,
      boolean isStarved) {
    long waitMicros() {
      return standingMicros + heldMicros;
    }

    /** The part of its wait that chance does not explain, beside a peer that has rested. */
    long beyondChanceMicros() {
      return Math.max(
          Math.min(waitMicros(), load.queueMicros()) - MOST_BY_CHANCE_MICROS,
          heldMicros - MOST_HELD_BY_CHANCE_MICROS);
    }

    /** A node that leads little is busy as a backup, and that stays with it. */
    long fullWorkMicros() {
      return Math.max(1, Math.max(load.workMicros(), usualWorkMicros));
    }
  }

  /** What each call of that work gains. It is negative for a move that is not worth its pause. */
  double gainMillis(long workMicros) {
    double here = millis(giver.waitMicros());
    if (giver.isStarved || (giver.isShedding && load(giver.load) > MOST_TRUSTED_LOAD)) {
      here += FEARED_MILLIS;
    }
    // A hot partition takes its queue along, so it moves only away from other work.
    double there = millis(to.queueMicros()) + share(workMicros) * here;
    double gain = here - there - MARGIN_MILLIS - MARGIN_SHARE * Math.min(here, there);
    if (isWorthATry(workMicros)) {
      return gain;
    }
    return hasRoom(workMicros) ? gain - chanceMillis(here) : -MARGIN_MILLIS;
  }

  /**
   * Whether the move may be made just for even counts. Cold code makes work costly, so a node that
   * has started stops at a small share until it is warm.
   */
  boolean mayEven(long workMicros) {
    double after = load(to) + cost(workMicros);
    return new MoveRule(
                    new Giver(to, to.queueMicros(), 0, giver.usualWorkMicros, false, false, false),
                    giver.load,
                    load(giver.load),
                    0)
                .gainMillis(0)
            < 0
        && to.queueMicros() < Math.max(SHORT_QUEUE_MICROS, giver.load.queueMicros())
        && (after <= EASY_LOAD
            || (workAfter(workMicros) <= 1
                && after <= load(giver.load) + SMALL_COST
                && after <= Math.max(MOST_TRUSTED_LOAD, load(giver.load))));
  }

  /** Batches grow with the load, so a thread that is ever idle may have more room than it shows. */
  private boolean hasRoom(long workMicros) {
    return to.queueMicros() < SHORT_QUEUE_MICROS
        && (load(to) + cost(workMicros) <= FULL_LOAD
            || (load(to) < NEVER_IDLE_LOAD && workAfter(workMicros) <= CLEARLY_LESS_WORK));
  }

  /**
   * Callers that wait for their answers pile up at whichever node is a little slower just then, and
   * leave the others partly idle. Those would be as busy with the same work.
   */
  private double chanceMillis(double hereMillis) {
    double load = Math.max(recentLoad, Math.max(load(to), to.latestBusyPercent() / 100.0));
    double work = workAfter(0);
    boolean scales = getsMoreDone() || (work > LEAST_WORK_BY_CHANCE && work < 1);
    double spread = spreadMillis(scales ? load / work : load);
    return load < RESTED_LOAD
        ? Math.min(spread, hereMillis - millis(giver.beyondChanceMicros()))
        : spread;
  }

  private boolean getsMoreDone() {
    return workAfter(0) > 1 / CLEARLY_LESS_WORK;
  }

  /** How far the queues of equal nodes differ: 4 ms at half the load, and 150 at three quarters. */
  private static double spreadMillis(double load) {
    double room = Math.max(0.01, 1 - load / FULL_LOAD);
    return IDLE_SPREAD_MILLIS / (room * room * room);
  }

  /**
   * On a fleet of noisy machines, no peer may ever look well. It is enough if one gets more done,
   * or has far less to do, and has not just come out of the same overload.
   */
  private boolean isWorthATry(long workMicros) {
    return (giver.isStuck || giver.isStarved)
        && to.queueMicros()
            < Math.min(LONG_QUEUE_MICROS, giver.load.queueMicros() / SHORTER_DIVISOR)
        && (getsMoreDone()
            || keepsUpWhileGiverFallsBehind()
            || (workAfter(workMicros) <= LEAST_WORK_BY_CHANCE && recentLoad < RESTED_LOAD))
        && cost(givenMicros + workMicros) <= SMALL_COST;
  }

  /** A thread that works in batches is never idle, long before it is full. Its queue shows that. */
  private boolean keepsUpWhileGiverFallsBehind() {
    return (giver.heldMicros >= LONG_QUEUE_MICROS || giver.isStarved)
        && to.queueMicros() < SHORT_QUEUE_MICROS;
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

  private static double load(Load node) {
    return node.busyPercent() / 100.0;
  }

  private static double millis(long micros) {
    return (double) micros / 1000;
  }
}
