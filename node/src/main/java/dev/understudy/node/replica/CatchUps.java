package dev.understudy.node.replica;

import dev.understudy.env.Environment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Takes turns among the followers that need old entries, so that a returning node does not fill its
 * link and the disk with hundreds of batches at once. Those that writers wait for go first. The
 * others wait while this node is behind with its own work, which has grown by the absent node's.
 */
final class CatchUps {
  static final int BATCH_BYTES = 256 << 10;

  private static final int FULL_BATCHES_PER_PEER = 4;

  /**
   * Among thousands of partitions a batch is a few entries. Four of those in each round trip would
   * hardly outrun the new writes.
   */
  private static final int MOST_BATCHES_PER_PEER = 64;

  private static final long PAUSE_NANOS = 20_000_000;

  /** A node that is behind for longer needs the peer back to take some of its work. */
  private static final long MOST_PAUSED_NANOS = 5_000_000_000L;

  private final Environment env;
  private final Map<Integer, Turns> byPeer = new HashMap<>();

  CatchUps(Environment env) {
    this.env = env;
  }

  void join(Follower follower) {
    Turns turns = byPeer.computeIfAbsent(follower.link.peer(), Turns::new);
    turns.waiting.add(follower);
    turns.grantSoon();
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
      turns.waiting.remove(follower);
      turns.sending.remove(follower);
      turns.grantSoon();
    }
  }

  private final class Turns {
    private final int peer;
    private final Set<Follower> waiting = new LinkedHashSet<>();
    private final List<Follower> sending = new ArrayList<>();
    private boolean grantDue;
    private long pausedUntilNanos;
    private long pausedNanos;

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
      while (sending.size() < batches && !waiting.isEmpty()) {
        Follower next =
            waiting.stream()
                .filter(Follower::isAwaited)
                .findFirst()
                .orElse(waiting.iterator().next());
        if (!next.isAwaited() && pausesFor(next)) {
          break;
        }
        waiting.remove(next);
        sending.add(next);
        next.sendBatch();
      }
      grantDue = false;
      if (sending.isEmpty() && waiting.isEmpty()) {
        byPeer.remove(peer, this);
      }
    }

    private boolean pausesFor(Follower follower) {
      long now = env.nanos();
      if (now >= pausedUntilNanos && pausedNanos < MOST_PAUSED_NANOS && follower.isNodeBehind()) {
        env.reached("a catch-up waits for the node's own work");
        pausedUntilNanos = now + PAUSE_NANOS;
        pausedNanos += PAUSE_NANOS;
        env.schedule(PAUSE_NANOS, this::grantSoon);
      }
      return now < pausedUntilNanos;
    }
  }
}
