package dev.understudy.manager.decide;

import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Outcomes;
import dev.understudy.protocol.Config;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;

/** One batch in the making. */
final class Round {
  /** Even in cold code, a batch this long takes well under the time that starts an election. */
  static final int MAX_REVIEWS = 2_000;

  private static final int MAX_SHARED = 10_000;

  final Outcomes batch = new Outcomes();
  final List<Runnable> afterCommit = new ArrayList<>();
  final Map<Integer, Draft> drafts = new LinkedHashMap<>();

  /** The outcomes that partitions without a draft have from their {@link Cohorts}. */
  final Map<Integer, Config> shared = new LinkedHashMap<>();

  /** Whether it goes into the log even if it changes nothing. */
  boolean mustCommit;

  private final ClusterState state;

  Round(ClusterState state) {
    this.state = state;
  }

  /** The partition's draft. Every draft is reviewed before the batch goes out. */
  Draft draft(int partition) {
    Draft draft =
        drafts.computeIfAbsent(
            partition, unused -> new Draft(state.config(partition), state.notes(partition)));
    // The placement has counted on the outcome that this replaces.
    draft.touched |= !shared.isEmpty() && shared.remove(partition) != null;
    return draft;
  }

  boolean hasRoom() {
    return drafts.size() < MAX_REVIEWS && shared.size() < MAX_SHARED;
  }

  void forEachPartition(IntConsumer action) {
    drafts.keySet().forEach(action::accept);
    shared.keySet().forEach(action::accept);
  }

  void raiseVersionFloor(long version) {
    batch.versionFloor = Math.max(batch.versionFloor, version);
  }
}
