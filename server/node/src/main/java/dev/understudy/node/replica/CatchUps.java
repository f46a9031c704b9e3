package dev.understudy.node.replica;

import dev.understudy.env.Environment;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Takes turns among the followers that need old entries, so that a returning node does not fill its
 * link and the disk with hundreds of batches at once. Those that writers wait for go first.
 */
final class CatchUps {
  static final int BATCH_BYTES = 256 << 10;

  private static final int FULL_BATCHES_PER_PEER = 4;

  /**
   * Among thousands of partitions a batch is a few entries, which lie between those of all the
   * others. The batches of one turn share a pass over the log.
   */
  private static final int MOST_BATCHES_PER_PEER = 512;

  /** A peer that is being sent so many partitions' backlogs is slow to answer anything else. */
  private static final int CROWD = 32;

  /** A node that was asked to follow thousands at once would fall silent over it. */
  private static final int MOST_OPENING_PER_PEER = 64;

  private final Environment env;
  private final Map<Integer, Set<Follower>> openingByPeer = new HashMap<>();
  private final Map<Integer, Turns> byPeer = new HashMap<>();

  CatchUps(Environment env) {
    this.env = env;
  }

  /** Returns whether a learner that no write waits for may be asked to follow now. */
  boolean tryOpen(Follower learner) {
    Set<Follower> opening =
        openingByPeer.computeIfAbsent(learner.link.peer(), unused -> new LinkedHashSet<>());
    return opening.size() < MOST_OPENING_PER_PEER && opening.add(learner);
  }

  void onOpeningEnded(Follower follower) {
    Set<Follower> opening = openingByPeer.get(follower.link.peer());
    if (opening != null && opening.remove(follower) && opening.isEmpty()) {
      openingByPeer.remove(follower.link.peer());
    }
  }

  boolean areCrowding(int peer) {
    Turns turns = byPeer.get(peer);
    return turns != null && turns.sending.size() + turns.waiting.size() >= CROWD;
  }

  void join(Follower follower) {
    Turns turns = byPeer.computeIfAbsent(follower.link.peer(), Turns::new);
    (follower.isAwaited() ? turns.awaited : turns.waiting).add(follower);
    turns.grantSoon();
  }

  /** Moves a waiting follower ahead, if writers have come to wait for it. */
  void reconsider(Follower follower) {
    Turns turns = byPeer.get(follower.link.peer());
    if (turns != null && follower.isAwaited() && turns.waiting.remove(follower)) {
      turns.awaited.add(follower);
    }
  }

  /** Notes the size of a batch that was read back from the disk. */
  void onRead(Follower follower, long bytes) {
    Turns turns = byPeer.get(follower.link.peer());
    if (turns != null) {
      turns.usualBytes = Math.max(bytes, turns.usualBytes - turns.usualBytes / 8);
    }
  }

  /** Ends a follower's turn, or its wait for one. */
  void leave(Follower follower) {
    Turns turns = byPeer.get(follower.link.peer());
    if (turns != null) {
      turns.awaited.remove(follower);
      turns.waiting.remove(follower);
      turns.sending.remove(follower);
      turns.grantSoon();
    }
  }

  private final class Turns {
    private final int peer;
    private final Set<Follower> awaited = new LinkedHashSet<>();
    private final Set<Follower> waiting = new LinkedHashSet<>();
    private final Set<Follower> sending = new LinkedHashSet<>();
    private boolean grantDue;

    /** A large batch counts at once, and is forgotten gradually. */
    private long usualBytes = BATCH_BYTES;

    Turns(int peer) {
      this.peer = peer;
    }

    void grantSoon() {
      if (!grantDue) {
        grantDue = true;
        env.atEndOfTurn(this::grant);
      }
    }

    private void grant() {
      long fitting = (long) FULL_BATCHES_PER_PEER * BATCH_BYTES / usualBytes;
      long batches = Math.max(FULL_BATCHES_PER_PEER, Math.min(MOST_BATCHES_PER_PEER, fitting));
      while (sending.size() < batches && !(awaited.isEmpty() && waiting.isEmpty())) {
        Set<Follower> first = awaited.isEmpty() ? waiting : awaited;
        Follower next = first.iterator().next();
        first.remove(next);
        sending.add(next);
        next.sendBatch();
      }
      grantDue = false;
      if (sending.isEmpty()) {
        byPeer.remove(peer);
      }
    }
  }
}
