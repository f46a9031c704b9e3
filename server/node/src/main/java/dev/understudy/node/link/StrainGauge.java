package dev.understudy.node.link;

import dev.understudy.env.Environment;
import dev.understudy.log.NodeLog;
import dev.understudy.protocol.report.Strain;
import dev.understudy.state.NodeState;
import java.util.Arrays;
import java.util.Collection;

/**
 * Measures how busy this node is, and tells that from limping. Load waits in the workers' queues,
 * which a sync of the log never passes. So only a bad disk, or a loop that gets too little
 * processor time, makes one node's syncs far slower than its peers' for long.
 */
final class StrainGauge {
  private static final double SMOOTHING_NANOS = 1500e6;

  /** Callers are pushed back long before a queue is this long. */
  private static final long FULL_QUEUE_NANOS = 500_000_000L;

  /** Syncs are slow when they take this long, and this many times as long as most peers'. */
  private static final long SLOW_SYNC_NANOS = 50_000_000L;

  private static final int SLOW_FACTOR = 5;
  private static final long LASTING_NANOS = 3_000_000_000L;

  /** A loop that is late turn after turn falls ever further behind, so less proof must do. */
  private static final long LATE_NANOS = 500_000_000L;

  private final Environment env;
  private final NodeClock clock;
  private final NodeLog log;
  private final NodeState state;
  private final long hiccupNanos;
  private long sampledNanos;
  private long[] busyNanos = {};
  private double[] busyShares = {};
  private double fullShare;
  private long peersSyncNanos = -1;
  private long slowForNanos;
  private long lateForNanos;

  StrainGauge(NodeParts parts) {
    env = parts.env();
    clock = parts.clock();
    log = parts.log();
    state = parts.state();
    hiccupNanos = parts.timing().hiccupNanos();
    sampledNanos = env.nanos();
  }

  Strain strain() {
    double busiest = Arrays.stream(busyShares).max().orElse(0);
    return new Strain(
        (int) Math.round(100 * busiest), (int) Math.round(100 * fullShare), isLimping(), isLate());
  }

  private boolean isLimping() {
    return slowForNanos >= LASTING_NANOS;
  }

  private boolean isLate() {
    return lateForNanos >= LATE_NANOS;
  }

  /** Returns whether the managers should hear of it at once. */
  boolean onTick(boolean full, Collection<Link> links) {
    boolean limped = isLimping();
    boolean wasLate = isLate();
    long elapsedNanos = Math.max(1, env.nanos() - sampledNanos);
    sampledNanos += elapsedNanos;
    measureWork(full || state.queueNanos() >= FULL_QUEUE_NANOS, elapsedNanos);
    followPeers(links, elapsedNanos);
    compareSyncs(elapsedNanos);
    return (isLimping() && !limped) || (isLate() && !wasLate);
  }

  private void measureWork(boolean full, long elapsedNanos) {
    double weight = Math.min(1, (double) elapsedNanos / SMOOTHING_NANOS);
    long[] totals = env.busyNanos();
    if (busyShares.length != totals.length) {
      busyShares = Arrays.copyOf(busyShares, totals.length);
    }
    for (int thread = 0; thread < busyNanos.length; thread++) {
      double share = (double) (totals[thread] - busyNanos[thread]) / (double) elapsedNanos;
      busyShares[thread] += weight * (Math.min(1, share) - busyShares[thread]);
    }
    busyNanos = totals;
    fullShare += weight * ((full ? 1 : 0) - fullShare);
  }

  /** Their median falls only gradually: when all have been slow, one is the last to recover. */
  private void followPeers(Collection<Link> links, long elapsedNanos) {
    long[] syncs =
        links.stream()
            .filter(Link::isWell)
            .mapToLong(link -> link.disk().usualNanos())
            .filter(nanos -> nanos > 0)
            .sorted()
            .toArray();
    if (syncs.length > 0) {
      double kept = (double) LASTING_NANOS / (double) (LASTING_NANOS + elapsedNanos);
      peersSyncNanos = Math.max(syncs[syncs.length / 2], (long) (kept * (double) peersSyncNanos));
    }
  }

  private void compareSyncs(long elapsedNanos) {
    if (peersSyncNanos < 0
        || log.syncNanos() < Math.max(SLOW_SYNC_NANOS, SLOW_FACTOR * peersSyncNanos)) {
      slowForNanos = 0;
      lateForNanos = 0;
      return;
    }
    // One pause shows nothing, however long it is.
    long lagNanos = clock.laggingNanos();
    long countedNanos = Math.min(elapsedNanos, hiccupNanos + lagNanos);
    slowForNanos += countedNanos;
    lateForNanos = lagNanos > 0 ? lateForNanos + countedNanos : 0;
    // With few writes, or no roles left, the figure would otherwise outlast its cause.
    log.probe();
  }
}
