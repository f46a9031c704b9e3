package dev.understudy.node.replica.divergence;

import dev.understudy.log.PartitionLog;
import dev.understudy.node.replica.protocol.ReplicaHost;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.StoredConfig;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The partitions whose logs here hold committed writes that their histories lack (rule 7). */
public final class Divergences {
  private final ReplicaHost node;
  private final Set<Integer> diverged = new TreeSet<>();

  public Divergences(ReplicaHost node) {
    this.node = node;
  }

  public boolean contains(int partition) {
    return diverged.contains(partition);
  }

  public List<Integer> partitions() {
    return List.copyOf(diverged);
  }

  public boolean holdsForgottenHistory(Config config) {
    if (config.evidence().gaps().isEmpty()) {
      return false;
    }
    int self = node.self.node();
    PartitionLog log = node.parts.log().partition(config.partition());
    return config.hasForgotten(
        self,
        new EntryId(log.summary().lastTerm(), log.lastIndex()),
        () -> StoredConfig.in(log.note()));
  }

  /** Raises an alarm if the log here has committed writes that the history has lost (rule 7). */
  public void checkForLostWrites(Config config, long commitIndex) {
    if (holdsForgottenHistory(config)) {
      onDiverged(config.partition(), true);
      return;
    } else if (config.evidence().openings().isEmpty() && diverged.isEmpty()) {
      return;
    }
    PartitionLog log = node.parts.log().partition(config.partition());
    if (config.hasLostWritesOf(log.summary(), Math.max(commitIndex, log.committedIndex()))) {
      onDiverged(config.partition(), true);
    } else if (config.forcedAt() > log.summary().lastTerm()) {
      onDiverged(config.partition(), false);
    }
  }

  public void onDiverged(int partition, boolean conflicts) {
    if (!conflicts) {
      diverged.remove(partition);
    } else if (diverged.add(partition)) {
      node.alarm(partition, "has committed writes here that its primary lacks; they are kept");
    }
  }
}
