package dev.understudy.node.replica.divergence;

import dev.understudy.log.PartitionLog;
import dev.understudy.node.link.NodeParts;
import dev.understudy.protocol.Config;
import dev.understudy.state.ReplicatedState;
import java.util.HashMap;
import java.util.Map;

/**
 * Knows whether a crash could bring back an erased state from before a recovery. Ruling that out
 * takes a flush, which on a slow disk outlasts a primary's patience with its stand-in.
 */
public final class HeldHistories {
  private final NodeParts parts;

  /** By partition, a term such that nothing that it may still store is of an earlier history. */
  private final Map<Integer, Long> sinceTerms = new HashMap<>();

  public HeldHistories(NodeParts parts) {
    this.parts = parts;
    parts.state().partitions().forEach(partition -> sinceTerms.put(partition, 0L));
    for (int partition : parts.log().partitions()) {
      PartitionLog log = parts.log().partition(partition);
      sinceTerms.put(partition, log.isDamaged() ? 0 : log.termAt(log.lastIndex()));
    }
  }

  public void onCreating(Config config) {
    sinceTerms.putIfAbsent(config.partition(), config.forcedAt());
  }

  /** Has any flush made now, when no write waits for it. */
  public void onDeleting(Config config) {
    if (!mayHoldAnEarlierOne(config)) {
      return;
    }
    int partition = config.partition();
    ReplicatedState state = parts.state().replicated(partition);
    Runnable cleared = () -> sinceTerms.merge(partition, config.forcedAt(), Math::max);
    // A log goes on into a recovered history only after the flush has been asked for.
    if (parts.log().partition(partition).summary().lastTerm() >= config.forcedAt()
        && !state.isErasing()) {
      cleared.run();
    } else {
      state.discard();
      state.finishErasing(cleared);
    }
  }

  public boolean mayHoldAnEarlierOne(Config config) {
    return sinceTerms.getOrDefault(config.partition(), 0L) < config.forcedAt();
  }
}
