package dev.understudy.node.link;

import dev.understudy.env.Environment;
import dev.understudy.log.NodeLog;
import dev.understudy.node.Timing;
import dev.understudy.protocol.report.Strain;
import dev.understudy.state.NodeState;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Measures how long a write spends in this node, and counts the time in which that is far longer
 * than in most of its peers. The cause does not matter, and a load that all share counts for
 * nothing. See journal/slow-machines.md.
 */
public final class StrainGauge {
  private static final double MEAN_BUSY_NANOS = 500e6;
  private static final double LATEST_BUSY_NANOS = 100e6;
  private static final double MEAN_DELAY_NANOS = 1500e6;

  /** A node is behind when its delay is this long, and this many times most peers'. */
  private static final long LONG_NANOS = 50_000_000L;

  private static final int LONG_FACTOR = 4;

  /** What it counts as that new writes must wait elsewhere until old ones have been applied. */
  private static final long FULL_QUEUE_NANOS = 500_000_000L;

  /** If the loop has less to do, then answers that are read late were held up on their way. */
  private static final double RESTLESS_SHARE = 0.85;

  /** A call waits for its primary's loop about this often, and less often for a backup's. */
  private static final int CALL_PASSES = 4;

  private static final int WRITE_PASSES = 3;

  /** Peers' delay fades in so many times itself, within these bounds, as a backlog would. */
  private static final int FADE_FACTOR = 10;

  private static final double SHORTEST_FADE_NANOS = 500e6;
  private static final double LONGEST_FADE_NANOS = 4000e6;
  private static final long REPORT_EVERY_NANOS = 200_000_000L;

  /** A store that stalls for this long, again and again, is not just working off a queue. */
  private static final long CRAWLING_STEP_NANOS = 250_000_000L;

  private static final long CRAWL_NANOS = 4_000_000_000L;

  public final RunTimes runs = new RunTimes();

  private final Environment env;
  private final NodeClock clock;
  private final NodeLog log;
  private final NodeState state;
  private final Timing timing;
  private long sampledNanos;
  private long[] busyNanos = {};
  private double[] busyShares = {};
  private double[] latestShares = {};
  private long callWaitNanos;
  private boolean isReplayBehind;
  private long crawledNanos;
  private long unstalledNanos;
  private double meanDelayNanos;
  private long usualDelayNanos;
  private long lastMedianNanos;
  private long peersDelayNanos;
  private long behindNanos;
  private long holdingNanos;
  private long heldNanos;

  StrainGauge(NodeParts parts) {
    env = parts.env();
    clock = parts.clock();
    log = parts.log();
    state = parts.state();
    timing = parts.timing();
    sampledNanos = env.nanos();
  }

  /** Adds what the calls that the node leads take in a second. */
  public Strain strain(long workMicros) {
    return new Strain(
        busyPercent(),
        behindNanos / 1_000_000,
        holdingNanos / 1_000_000,
        heldNanos / 1_000_000,
        workMicros);
  }

  /** How long the calls that have piled up will take. */
  public long backlogNanos() {
    return Math.max(callWaitNanos, state.queueNanos());
  }

  /** Whether it is the loop that calls wait for, which they pass several times. */
  public boolean isLoopRestless() {
    return busyShares.length > 0 && busyShares[0] >= RESTLESS_SHARE;
  }

  /** Of its busiest thread. */
  public int busyPercent() {
    return (int) Math.round(100 * Arrays.stream(busyShares).max().orElse(0));
  }

  public int latestBusyPercent() {
    return (int) Math.round(100 * Arrays.stream(latestShares).max().orElse(0));
  }

  /** Notes how long clients' calls now wait to be read or run. */
  public void onCallWait(long nanos) {
    callWaitNanos = nanos;
  }

  public void onReplayBehind(boolean isBehind) {
    isReplayBehind = isBehind;
  }

  /** What peers compare themselves with. */
  long usualDelayNanos() {
    return usualDelayNanos;
  }

  /** Whether a peer with that delay is so clearly behind that no write should come to need it. */
  boolean isFarBehind(long delayNanos) {
    return delayNanos >= 2 * LONG_NANOS && delayNanos >= LONG_FACTOR * usualDelayNanos;
  }

  /** Returns whether the managers should hear of it at once. */
  boolean onTick(boolean full, Collection<Link> links) {
    long elapsedNanos = Math.max(1, env.nanos() - sampledNanos);
    sampledNanos += elapsedNanos;
    List<Link> peers = links.stream().filter(Link::isWell).toList();
    measureWork(elapsedNanos);
    followPeers(peers, elapsedNanos);

    // The syncs' average trails turns that grow ever longer.
    long steadyNanos =
        Math.max(log.syncNanos() + unreadNanos(peers), WRITE_PASSES * clock.laggingNanos());
    // A run passes the loop as a sync does, and that must not count twice.
    long runNanos = runs.medianAfter(elapsedNanos) - steadyNanos;
    long queuedNanos =
        Math.max(Math.max(callWaitNanos, runNanos), full || isReplayBehind ? FULL_QUEUE_NANOS : 0);
    // One pause shows little, however long it is.
    long countedNanos = Math.min(elapsedNanos, 2 * timing.hiccupNanos() + clock.laggingNanos());
    // A machine that its host keeps stopping has quick syncs in between.
    long backupNanos = Math.max(steadyNanos, countedNanos - timing.tickNanos());
    backupNanos = Math.max(backupNanos, crawlsAfter(countedNanos) ? FULL_QUEUE_NANOS : 0);
    meanDelayNanos +=
        weight(countedNanos, MEAN_DELAY_NANOS)
            * ((double) (backupNanos + queuedNanos) - meanDelayNanos);
    usualDelayNanos = Math.max(steadyNanos + queuedNanos, (long) meanDelayNanos);

    long before = behindNanos;
    count(backupNanos, queuedNanos, countedNanos);
    return behindNanos / REPORT_EVERY_NANOS != before / REPORT_EVERY_NANOS;
  }

  /** Such a store runs too few writes for their median, and its partitions let no queue grow. */
  private boolean crawlsAfter(long elapsedNanos) {
    boolean stalls = state.stalledNanos() >= CRAWLING_STEP_NANOS;
    unstalledNanos = stalls ? 0 : unstalledNanos + elapsedNanos;
    crawledNanos = unstalledNanos > 3 * CRAWLING_STEP_NANOS ? 0 : crawledNanos + elapsedNanos;
    return crawledNanos >= CRAWL_NANOS;
  }

  private static double weight(long elapsedNanos, double spanNanos) {
    return Math.min(1, (double) elapsedNanos / spanNanos);
  }

  private void measureWork(long elapsedNanos) {
    long[] totals = env.busyNanos();
    if (busyShares.length != totals.length) {
      busyShares = Arrays.copyOf(busyShares, totals.length);
      latestShares = Arrays.copyOf(latestShares, totals.length);
    }
    for (int thread = 0; thread < busyNanos.length; thread++) {
      double share = (double) (totals[thread] - busyNanos[thread]) / (double) elapsedNanos;
      busyShares[thread] +=
          weight(elapsedNanos, MEAN_BUSY_NANOS) * (Math.min(1, share) - busyShares[thread]);
      latestShares[thread] +=
          weight(elapsedNanos, LATEST_BUSY_NANOS) * (Math.min(1, share) - latestShares[thread]);
    }
    busyNanos = totals;
  }

  /** How long what peers send lies in the sockets. Each way, a heartbeat waits for its turn. */
  private long unreadNanos(List<Link> peers) {
    if (busyShares[0] < RESTLESS_SHARE) {
      return 0;
    }
    long lagNanos = rank(peers.stream().mapToLong(Link::lagNanos), 0.25);
    return Math.max(0, lagNanos - 2 * timing.heartbeatNanos());
  }

  /** Their median falls only gradually: when all have been slow, one is the last to recover. */
  private void followPeers(List<Link> peers, long elapsedNanos) {
    LongStream delays = peers.stream().mapToLong(link -> delayOf(link.news.disk()));
    long medianNanos = rank(delays.filter(nanos -> nanos > 0), 0.5);
    lastMedianNanos = medianNanos > 0 ? medianNanos : lastMedianNanos;
    double fadeNanos =
        Math.min(
            LONGEST_FADE_NANOS, SHORTEST_FADE_NANOS + (double) (FADE_FACTOR * peersDelayNanos));
    double kept = fadeNanos / (fadeNanos + (double) elapsedNanos);
    peersDelayNanos = Math.max(lastMedianNanos, (long) (kept * (double) peersDelayNanos));
  }

  /** A sync that has not ended is in no average yet. */
  private long delayOf(PeerMessage.DiskNews peer) {
    return Math.max(peer.usualNanos(), peer.waitNanos() - timing.hiccupNanos());
  }

  /** The value that has that share of them below it, or 0 if there is none. */
  private static long rank(LongStream values, double share) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(int) (share * sorted.length)];
  }

  private void count(long backupNanos, long queuedNanos, long countedNanos) {
    long unusualNanos = peersDelayNanos == 0 ? Long.MAX_VALUE : LONG_FACTOR * peersDelayNanos;
    long longNanos = Math.max(LONG_NANOS, unusualNanos);
    long passes = busyShares[0] >= RESTLESS_SHARE ? CALL_PASSES : 1;
    heldNanos = backupNanos >= longNanos ? backupNanos : 0;
    holdingNanos += backupNanos >= longNanos ? countedNanos : 0;
    // A node that is flat out hovers around the limit, and a handover would cost its calls more.
    double excess = (double) (passes * backupNanos + queuedNanos) / (double) longNanos - 1;
    boolean hovers = passes > 1 && backupNanos < longNanos;
    double part = hovers ? Math.min(1, excess / (CALL_PASSES - 1)) : 1;
    behindNanos += excess < 0 ? 0 : (long) (part * (double) countedNanos);
    if (log.syncNanos() >= longNanos) {
      // With few writes, or no roles left, the figure would otherwise outlast its cause.
      log.probe();
    }
  }
}
