package dev.understudy.manager.decide;

import dev.understudy.manager.index.PartitionSet;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Outcomes;
import dev.understudy.manager.work.Agenda;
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

  private static final int MAX_SHARED = 30_000;

  /**
   * A shared outcome can commit, or is due again with its cohort. Reviewing each takes several
   * times as long as deciding did, so that waits until the failure's other verdicts and calls are
   * done.
   */
  private static final long LULL_NANOS = 1_000_000_000L;

  final Outcomes batch = new Outcomes();
  final List<Runnable> afterCommit = new ArrayList<>();
  final Map<Integer, Draft> drafts = new LinkedHashMap<>();

  private final List<Config> shared = new ArrayList<>();

  /** Those of them that no draft has replaced. */
  private final PartitionSet sharing = new PartitionSet();

  /** The first configurations of the streams that it begins. */
  private final List<Config> begun = new ArrayList<>(0);

  private int newStreams;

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
    draft.touched |= sharing.set(partition, false);
    return draft;
  }

  /** Gives a partition without a draft the outcome of one of its {@link SharedReviews}. */
  void share(Config outcome) {
    sharing.set(outcome.partition(), true);
    shared.add(outcome);
  }

  boolean changes(int partition) {
    Draft draft = drafts.get(partition);
    return isSharing(partition) || (draft != null && draft.isChanged());
  }

  /** A number that no stream has had. */
  int newStream() {
    return state.nextStream() + newStreams++;
  }

  /** They must have all the partitions of the parents, which this round must not change. */
  void begin(List<Config> children) {
    begun.addAll(children);
    batch.configs.addAll(children);
  }

  boolean isSharing(int partition) {
    return sharing.contains(partition);
  }

  List<Config> shared() {
    if (shared.size() > sharing.size()) {
      shared.removeIf(outcome -> !sharing.contains(outcome.partition()));
    }
    return shared;
  }

  boolean hasRoom() {
    return drafts.size() < MAX_REVIEWS && shared.size() < MAX_SHARED;
  }

  void forEachPartition(IntConsumer action) {
    drafts.keySet().forEach(action::accept);
    shared().forEach(outcome -> action.accept(outcome.partition()));
  }

  /** Has all that it changed reviewed again, once it is committed. */
  void followUp(Agenda agenda) {
    drafts
        .values()
        .forEach(draft -> agenda.followUp(draft.heir == 0 ? draft.partition : draft.heir));
    begun.forEach(child -> agenda.followUp(child.partition()));
    List<Config> outcomes = shared();
    if (!outcomes.isEmpty()) {
      agenda.after(LULL_NANOS, () -> outcomes.forEach(each -> agenda.followUp(each.partition())));
    }
  }

  void raiseVersionFloor(long version) {
    batch.versionFloor = Math.max(batch.versionFloor, version);
  }
}
