package dev.understudy.manager.decide;

import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Outcomes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One batch in the making. */
final class Round {
  final Outcomes batch = new Outcomes();
  final List<Runnable> afterCommit = new ArrayList<>();
  final Map<Integer, Draft> drafts = new LinkedHashMap<>();

  /** Whether it goes into the log even if it changes nothing. */
  boolean mustCommit;

  private final ClusterState state;

  Round(ClusterState state) {
    this.state = state;
  }

  /** The partition's draft. Every draft is reviewed before the batch goes out. */
  Draft draft(int partition) {
    return drafts.computeIfAbsent(
        partition, unused -> new Draft(state.config(partition), state.notes(partition)));
  }

  void raiseVersionFloor(long version) {
    batch.versionFloor = Math.max(batch.versionFloor, version);
  }
}
