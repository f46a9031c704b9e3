package dev.understudy.node.replica;

import dev.understudy.env.Warmer;
import java.util.Collections;
import java.util.List;

/** Reads as much of some replicas into the processor's cache as their next events will use. */
final class ReplicaWarmer {
  /** The role, and then all that a primary with two followers needs to see that it must wait. */
  private static final int FIRST_PARTS = 5;

  private final Warmer warmer = new Warmer();

  /** See {@link dev.understudy.env.Warmable#listParts}. */
  static void listParts(Replica replica, Role role, List<Object> found) {
    found.add(role);
    if (role instanceof Primary primary) {
      primary.listParts(found);
    }
    replica.log.listParts(found);
    replica.state.listParts(found);
    Collections.addAll(found, replica.config(), replica.applier);
  }

  /** For requests, appends and ticks. */
  void warm(Replica[] replicas, int count) {
    warmer.warm(replicas, count);
    long sum = 0;
    // A larger part reaches into another cache line than its head's.
    for (int i = 0; i < count; i++) {
      Replica replica = replicas[i];
      sum += replica.log.warm() + replica.state.appliedIndex() + replica.config().successor();
      Primary primary = replica.primary();
      sum += primary == null ? 0 : primary.followers.warmEnds();
    }
    warmer.keep(sum);
  }

  /**
   * For syncs and peers' messages. Of a primary's own sync and its acks, only the last commits, so
   * the others need little. It reorders the array.
   */
  void warmForProgress(Replica[] replicas, int count) {
    warmer.warmFirstParts(replicas, count, FIRST_PARTS);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      Primary primary = replicas[i].primary();
      if (primary == null || primary.followers.anyAckedBeyond(replicas[i].commitIndex())) {
        replicas[kept++] = replicas[i];
      }
    }
    warm(replicas, kept);
    long sum = 0;
    for (int i = 0; i < kept; i++) {
      Primary primary = replicas[i].primary();
      sum += replicas[i].log.warmOldestRun() + (primary == null ? 0 : primary.writes.oldestNanos());
    }
    warmer.keep(sum);
  }
}
