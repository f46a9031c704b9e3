package dev.understudy.client;

/**
 * Stretches a client's intervals when many of its partitions are in trouble at once, so that its
 * retries and questions together stay near the rate of its calls, however large the failure.
 */
final class RetryPace {
  private static final long LEAST_STEP_NANOS = 100_000;
  private static final long MOST_SLACK_NANOS = 2_000_000_000L;

  /** Somewhat more than one of many clients has when a rack of a large fleet fails at peak. */
  private static final int LEAST_LANES_AT_FULL_PACE = 150;

  /** A busy client may have one for each call that it makes in this time. */
  private static final double FULL_PACE_SECONDS = 0.125;

  private static final double SMOOTHING_SECONDS = 2;

  private static final long TICK_NANOS = 10_000_000;
  private static final long LONGEST_TICK_NANOS = 100_000_000;

  /** A tick visits each troubled lane, and should take only a part of the loop's time. */
  private static final long TICK_NANOS_A_LANE = 4_000;

  /** Leaves most of the 15 s in which a partition must be back. */
  private static final long LONGEST_NANOS = 2_500_000_000L;

  private static final int LEAST_GATHERING_LINKS = 6;
  private static final int LEAST_GATHERED_CALLS = 2;
  private static final int GATHER_SHARE = 6;
  private static final long LEAST_GATHER_NANOS = 1_000_000;
  private static final long LONGEST_GATHER_NANOS = 8_000_000;

  /** So large a fleet has more clients than a node has peers, and is worth twice that wait. */
  private static final int CROWDED_LINKS = 32;

  /** With very many links it waits longer, so that it sends about 8,000 packets a second. */
  private static final long PACKET_NANOS = 120_000;

  private static final int MOST_PACKETS = 200;
  private static final int MOST_GATHER_SHARE = 3;

  private long usualNanos;
  private double recentCalls;
  private long countedNanos;
  private int troubledLanes;
  private int factor = 1;

  void onCall() {
    recentCalls++;
  }

  void onTroubledLanes(int count, long now) {
    recentCalls *= SMOOTHING_SECONDS / (SMOOTHING_SECONDS + (double) (now - countedNanos) / 1e9);
    countedNanos = now;
    double lanes = recentCalls / SMOOTHING_SECONDS * FULL_PACE_SECONDS;
    factor = 1 + (int) (count / Math.max(LEAST_LANES_AT_FULL_PACE, lanes));
    troubledLanes = count;
  }

  long tickNanos() {
    long nanos = Math.max(stretch(TICK_NANOS), troubledLanes * TICK_NANOS_A_LANE);
    return Math.min(LONGEST_TICK_NANOS, nanos);
  }

  long stretch(long nanos) {
    return Math.min(nanos * factor, LONGEST_NANOS);
  }

  /** Moves an estimate of the median time to an answer by one small step. */
  void onAnswered(long nanos) {
    long step = Math.max(LEAST_STEP_NANOS, usualNanos / 32);
    usualNanos = Math.max(0, usualNanos + (nanos > usualNanos ? step : -step));
  }

  /**
   * How long calls should wait for company. Nodes that are short of processor time answer slowly,
   * so the time to an answer says how much a packet is worth, and hides most of the wait. A caller
   * with few nodes, or few calls for each, would gain nothing.
   */
  long gatherNanos(int openCalls, int links) {
    boolean gains = links >= LEAST_GATHERING_LINKS && openCalls >= LEAST_GATHERED_CALLS * links;
    long longestNanos = LONGEST_GATHER_NANOS * (links >= CROWDED_LINKS ? 2 : 1);
    long forNodes = Math.min(longestNanos, usualNanos / GATHER_SHARE);
    long forItself =
        Math.min(Math.min(links, MOST_PACKETS) * PACKET_NANOS, usualNanos / MOST_GATHER_SHARE);
    long nanos = Math.max(forNodes, forItself);
    return gains && nanos >= LEAST_GATHER_NANOS ? nanos : 0;
  }

  /** A time-out, made longer while most answers are slow, when slowness is no sign of failure. */
  long beyondUsual(long nanos) {
    return beyondUsual(nanos, 0);
  }

  long beyondUsual(long nanos, long leastUsualNanos) {
    return nanos + Math.min(MOST_SLACK_NANOS, 2 * Math.max(leastUsualNanos, usualNanos));
  }
}
