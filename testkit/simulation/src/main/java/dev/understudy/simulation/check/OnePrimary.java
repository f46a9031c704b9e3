package dev.understudy.simulation.check;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.NodeIds;
import java.util.concurrent.atomic.AtomicInteger;

/** P2: no primary reads on its leases once a successor has committed, and no commit is undone. */
final class OnePrimary {
  private final int partitions;
  private final long[] newestTerm;
  private final long[] firstIndexOfTerm;
  private final long[] committedIndex;
  private final ExcusedLosses losses;
  private final Verdicts verdicts;
  private final AtomicInteger started = new AtomicInteger();

  OnePrimary(Configurations configurations, ExcusedLosses losses, Verdicts verdicts) {
    this.losses = losses;
    partitions = configurations.partitions();
    newestTerm = new long[configurations.slots()];
    firstIndexOfTerm = new long[newestTerm.length];
    committedIndex = new long[newestTerm.length];
    this.verdicts = verdicts;
  }

  private boolean opensTerm(int partition, long entryTerm) {
    return entryTerm > newestTerm[partition];
  }

  long newestTerm(int partition) {
    return newestTerm[partition];
  }

  EntryId lastCommit(int partition) {
    return new EntryId(newestTerm[partition], committedIndex[partition]);
  }

  void onCommitted(int node, Config config, long index, long entryTerm) {
    int partition = config.partition();
    if (opensTerm(partition, entryTerm)) {
      if (index <= committedIndex[partition]
          && config.forcedAt() <= newestTerm[partition]
          && !losses.excusesFrom(partition, index)) {
        verdicts.broken(
            "P1",
            partition,
            "%s began its term at entry %s, although %s had been committed"
                .formatted(NodeIds.processName(node), index, committedIndex[partition]));
      }
      if (newestTerm[partition] == 0 && config.origin() == null) {
        started.addAndGet(config.partitions().size());
      }
      newestTerm[partition] = entryTerm;
      firstIndexOfTerm[partition] = index;
      committedIndex[partition] = index;
    } else if (entryTerm == newestTerm[partition]) {
      committedIndex[partition] = Math.max(index, committedIndex[partition]);
    } else if (config.term() < newestTerm[partition] && index >= firstIndexOfTerm[partition]) {
      verdicts.broken(
          "P2",
          partition,
          "%s, deposed, committed entry %s, which its successor lacks"
              .formatted(NodeIds.processName(node), index));
    }
  }

  void onLeasedRead(int node, int partition, long term) {
    if (term < newestTerm[partition]) {
      verdicts.broken(
          "P2",
          partition,
          NodeIds.processName(node) + " served a read after its successor had committed");
    }
  }

  boolean hasCommittedIn(int partition, long term) {
    return newestTerm[partition] == term;
  }

  boolean allHaveStarted() {
    return started.get() >= partitions;
  }
}
