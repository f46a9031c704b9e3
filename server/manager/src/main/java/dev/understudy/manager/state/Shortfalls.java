package dev.understudy.manager.state;

import dev.understudy.manager.index.PartitionSet;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.util.Arrays;
import java.util.function.LongSupplier;

/** The index of the partitions that lack something. */
final class Shortfalls {
  private final ClusterState state;
  private final LongSupplier clock;
  private final PartitionSet unsettled = new PartitionSet();
  private final PartitionSet underReplicated = new PartitionSet();
  private long[] shortSinceNanos = {};
  private int shortPartitions;

  Shortfalls(ClusterState state, LongSupplier clock) {
    this.state = state;
    this.clock = clock;
  }

  void setPartitions(int count) {
    shortSinceNanos = Arrays.copyOf(shortSinceNanos, count);
  }

  void forget(Config ended) {
    unsettled.set(ended.partition(), false);
    if (underReplicated.set(ended.partition(), false)) {
      shortPartitions -= ended.partitionCount();
    }
  }

  void classify(Config config) {
    int partition = config.partition();
    boolean isShort = config.lastingMembers() < state.plan().replicas();
    if (underReplicated.set(partition, isShort)) {
      shortPartitions += (isShort ? 1 : -1) * config.partitionCount();
      shortSinceNanos[partition] = clock.getAsLong();
    }
    boolean whole =
        config.members().size() == state.plan().replicas() && config.formers().isEmpty();
    unsettled.set(partition, !(whole && isAtRest(config)));
  }

  private boolean isAtRest(Config config) {
    boolean atRest =
        config.members().size() <= state.plan().replicas()
            && config.members().contains(config.primary())
            && config.learners().isEmpty()
            && config.filling().isEmpty()
            && config.dismissed().isEmpty()
            && config.successor() == NodeIds.NONE;
    for (int i = 0; atRest && i < config.members().size(); i++) {
      Member member = config.members().get(i);
      NodeRecord record = state.entry(member.node()).record;
      atRest = record.life().equals(member) && record.isAccepting();
    }
    return atRest;
  }

  /**
   * The partitions that are not simply whole, on members that are up in their named boots.
   * Ascending.
   */
  int[] unsettled() {
    return unsettled.toArray();
  }

  boolean isSettled(int partition) {
    return !unsettled.contains(partition);
  }

  int underReplicated() {
    return shortPartitions;
  }

  /** Since when this manager has known the partition to lack members; now, if it does not. */
  long shortSinceNanos(int partition) {
    return underReplicated.contains(partition) ? shortSinceNanos[partition] : clock.getAsLong();
  }
}
