package dev.understudy.node.link;

import dev.understudy.env.Environment;
import dev.understudy.log.NodeLog;
import dev.understudy.node.link.PeerMessage.DiskNews;
import dev.understudy.state.NodeState;
import java.util.Collection;
import java.util.List;

/**
 * Decides whether this node's disk has stopped. That costs the node its roles, which helps only if
 * other disks do better, so a stall is judged against what the peers say of theirs.
 */
final class DiskWatch {
  /**
   * A peer's disk does better if it is this many times as quick. A change waits for one sync or
   * two.
   */
  private static final int BETTER_FACTOR = 3;

  private static final int PROBE_GAPS = 3;

  // These are in disk stalls.
  private static final int STORE_STALLS = 3;
  private static final int RECOVERY_STALLS = 4;
  private static final int MOST_HABIT_STALLS = 8;
  private static final int HOPELESS_STALLS = 20;

  /** A peer that is out of sight may do better, and must be able to go on alone within P4. */
  private static final int UNSEEN_PEER_STALLS = 5;

  private final Environment env;
  private final NodeClock clock;
  private final NodeLog log;
  private final NodeState state;
  private final long tickNanos;
  private final long limitNanos;
  private final long earliestNanos;

  /** The changes that were unsynced at this time are being timed. 0 if none are. */
  private long timedFromNanos;

  /** When those were made, on the awake clock. */
  private long timedFromAt;

  private long waitNanos;
  private long tookNanos;
  private long timings;
  private long recentLagNanos;

  /** Until then, on the awake clock, a peer may be in a sync that began while all were slow. */
  private long fadesAt;

  private long storeNanos;
  private long patienceNanos;
  private boolean missesAPeer;
  private boolean logStopped;
  private boolean storeStopped;

  DiskWatch(NodeParts parts) {
    env = parts.env();
    clock = parts.clock();
    log = parts.log();
    state = parts.state();
    tickNanos = parts.timing().tickNanos();
    limitNanos = parts.timing().diskStallNanos();
    earliestNanos = limitNanos / 3;
    patienceNanos = earliestNanos;
  }

  boolean isStopped() {
    return logStopped || storeStopped;
  }

  /** The longest recent wait on a disk that is kept. It fades, as others may recover later. */
  long recentLagNanos() {
    return recentLagNanos;
  }

  /** What the next heartbeat says. */
  DiskNews news(long usualNanos) {
    return new DiskNews(waitNanos, tookNanos, timings, storeNanos, usualNanos);
  }

  /** Whether writes would wait much longer for that disk than they do for this one. */
  boolean isOutdoneHere(DiskNews peer) {
    return peer.lagNanos() >= earliestNanos / 2 && peer.lagNanos() >= BETTER_FACTOR * lagNanos();
  }

  private long lagNanos() {
    return Math.max(waitNanos, tookNanos);
  }

  void onTick(long awake, Collection<Link> links) {
    boolean wasStopped = isStopped();
    List<Link> peers = links.stream().filter(Link::isUp).toList();
    timeSyncs(awake, peers);
    missesAPeer = waitNanos >= limitNanos && (missesAPeer || peers.size() < links.size());
    // The next tick would come after the limit.
    logStopped |= waitNanos + tickNanos > patienceNanos && isLogOutdone(awake, peers);
    logStopped |= waitNanos >= (missesAPeer ? UNSEEN_PEER_STALLS : HOPELESS_STALLS) * limitNanos;
    long fadedNanos =
        Math.min(recentLagNanos - (awake < fadesAt ? 0 : tickNanos / 2), 2 * limitNanos);
    recentLagNanos = logStopped ? 0 : Math.max(lagNanos(), fadedNanos);
    // A wait that began before this node's own pause says nothing about its store.
    long stalledNanos = clock.justWoke() ? 0 : state.stalledNanos();
    storeNanos = Math.max(stalledNanos, storeNanos - tickNanos);
    // Load makes a store slow, and makes it wait for its merges. It does not make it fail, or
    // keep one read from returning.
    boolean broken = state.isFailing() ? stalledNanos > earliestNanos : hangs(stalledNanos);
    storeStopped =
        (broken || stalledNanos > STORE_STALLS * limitNanos)
            && (storeStopped || isStoreOutdone(stalledNanos, peers));
    if (isStopped() && !wasStopped) {
      env.log(
          Environment.Level.WARN,
          "the disk counts as stopped, since the %s has waited %d ms for it"
              .formatted(
                  logStopped ? "log" : "store",
                  (logStopped ? waitNanos : stalledNanos) / 1_000_000));
    }
  }

  /** The kernel is asked only from the second tick of a stall on. */
  private boolean hangs(long stalledNanos) {
    return stalledNanos > tickNanos && env.diskWaitNanos() > earliestNanos - 2 * tickNanos;
  }

  private void timeSyncs(long awake, List<Link> peers) {
    long now = env.nanos();
    if (timedFromNanos != 0 && log.stalledNanos() < now - timedFromNanos) {
      onSynced();
    }
    // An idle disk must show what it can do, or a peer whose disk hangs could not tell.
    // A change that comes during a probe waits for two syncs, so a slow disk rests between them.
    boolean isDue = tookNanos >= earliestNanos / 2 && awake - timedFromAt >= PROBE_GAPS * tookNanos;
    if (timedFromNanos == 0 && (isDue || isAnyInDoubt(peers))) {
      log.probe();
    }
    long pendingNanos = log.stalledNanos();
    if (timedFromNanos == 0 && pendingNanos != 0) {
      timedFromNanos = env.nanos();
      timedFromAt = awake - Math.min(pendingNanos, tickNanos);
    }
    waitNanos = timedFromNanos == 0 ? 0 : awake - timedFromAt;
  }

  private void onSynced() {
    // A disk that has been slow and goes on has not stopped. It must be able to serve what it alone
    // holds, and where all were slow, it has a sync to finish when the others recover.
    patienceNanos =
        waitNanos < earliestNanos
            ? earliestNanos
            : Math.min(BETTER_FACTOR * waitNanos, MOST_HABIT_STALLS * limitNanos);
    if (waitNanos >= limitNanos && tookNanos < limitNanos / 2) {
      env.log(
          Environment.Level.WARN, "a change waited " + waitNanos / 1_000_000 + " ms for its sync");
    }
    if (waitNanos >= limitNanos) {
      fadesAt = clock.awakeNanos() + RECOVERY_STALLS * limitNanos;
    }
    tookNanos = waitNanos;
    timings++;
    timedFromNanos = 0;
    logStopped = false;
  }

  private boolean isAnyInDoubt(List<Link> peers) {
    return peers.stream().anyMatch(peer -> peer.news.disk().waitNanos() >= earliestNanos / 5);
  }

  private boolean isLogOutdone(long awake, List<Link> peers) {
    long better =
        peers.stream()
            .filter(peer -> peer.news.hasSyncedSince(awake - waitNanos / 2))
            .filter(peer -> BETTER_FACTOR * peer.news.disk().lagNanos() <= waitNanos)
            .count();
    // With no peer to go by, as after a start, the disk's own syncs show what to expect.
    boolean aloneOrOutdone =
        peers.isEmpty() ? waitNanos >= 2 * BETTER_FACTOR * log.syncNanos() : better > 0;
    return 2 * better > peers.size() || (waitNanos >= limitNanos && aloneOrOutdone);
  }

  private boolean isStoreOutdone(long stalledNanos, List<Link> peers) {
    return peers.isEmpty()
        || stalledNanos >= HOPELESS_STALLS * limitNanos
        || peers.stream()
            .anyMatch(peer -> BETTER_FACTOR * peer.news.disk().storeNanos() <= stalledNanos);
  }
}
