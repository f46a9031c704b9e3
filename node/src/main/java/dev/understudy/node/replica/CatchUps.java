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
 * link and the disk with hundreds of batches at once. Those that writers wait for go first.
 */
final class CatchUps {
  private static final int BATCHES_PER_PEER = 4;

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
      while (sending.size() < BATCHES_PER_PEER && !waiting.isEmpty()) {
        Follower next =
            waiting.stream()
                .filter(Follower::isRequired)
                .findFirst()
                .orElse(waiting.iterator().next());
        waiting.remove(next);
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
