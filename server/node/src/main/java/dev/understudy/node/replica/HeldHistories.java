package dev.understudy.node.replica;

import dev.understudy.log.PartitionLog;
import dev.understudy.node.link.NodeParts;
import dev.understudy.protocol.Config;
import dev.understudy.state.PartitionState;
import java.util.HashMap;
import java.util.Map;

/**
 * Knows whether a crash could bring back an erased state from before a recovery. Ruling that out
 * takes a flush, which on a slow disk outlasts a primary's patience with its stand-in.
 */
final class HeldHistories {
  private final NodeParts parts;

  /** By partition, a term such that nothing that it may still store is of an earlier history. */
  private final Map<Integer, Long> sinceTerms = new HashMap<>();

  /** By partition, the last recovery for which its state was erased and a flush asked for. */
  private final Map<Integer, Long> erasedFor = new HashMap<>();

  HeldHistories(NodeParts parts) {
    this.parts = parts;
    parts.state().partitions().forEach(partition -> sinceTerms.put(partition, 0L));
    for (int partition : parts.log().partitions()) {
      PartitionLog log = parts.log().partition(partition);
      sinceTerms.put(partition, log.isDamaged() ? 0 : log.termAt(log.lastIndex()));
    }
  }

  void onCreating(Config config) {
    sinceTerms.putIfAbsent(config.partition(), config.forcedAt());
  }

  /** Has any flush made now, when no write waits for it. */
  void onDeleting(Config config) {
    if (!needsAFlush(config)) {
      return;
    }
    int partition = config.partition();
    PartitionState state = parts.state().partition(partition);
    // A log goes on into a recovered history only after the flush has been asked for.
    if (parts.log().partition(partition).summary().lastTerm() >= config.forcedAt()
        && !state.isErasing()) {
      onCleared(config);
    } else {
      state.discard();
      onDiscarded(config);
    }
  }

  /** Whatever is stored from now on is of this history, so one flush serves every later attempt. */
  void onDiscarded(Config config) {
    if (needsAFlush(config)) {
      erasedFor.put(config.partition(), config.forcedAt());
      parts.state().partition(config.partition()).finishErasing(() -> onCleared(config));
    }
  }

  boolean needsAFlush(Config config) {
    return mayHoldAnEarlierOne(config) && !awaitsAFlush(config);
  }

  boolean awaitsAFlush(Config config) {
    return !erasedFor.isEmpty()
        && erasedFor.getOrDefault(config.partition(), 0L) == config.forcedAt()
        && mayHoldAnEarlierOne(config);
  }

  private void onCleared(Config config) {
    sinceTerms.merge(config.partition(), config.forcedAt(), Math::max);
    erasedFor.remove(config.partition(), config.forcedAt());
  }

  private boolean mayHoldAnEarlierOne(Config config) {
    return sinceTerms.getOrDefault(config.partition(), 0L) < config.forcedAt();
  }
}
