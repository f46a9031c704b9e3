package dev.understudy.node.replica;

import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.state.PartitionState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Feeds one partition's committed entries to its state, from memory or back from the disk. */
final class Applier {
  private static final int READ_BYTES = 128 << 10;

  private final Replica replica;
  private final PartitionLog log;
  private final PartitionState state;
  private final PartitionState.Answers answers;
  private List<Entries> readBack = List.of();
  private boolean reading;

  Applier(Replica replica) {
    this.replica = replica;
    this.log = replica.log;
    this.state = replica.state;
    answers = replica::answerFor;
  }

  /** Applies as much as is committed and at hand. */
  void run() {
    if (replica.isRemoved()) {
      return;
    }
    long commitIndex = replica.commitIndex();
    if (!state.exists()) {
      readBack = List.of();
      replica.uncacheThrough(commitIndex);
      return;
    }
    while (canApply() && applyNext()) {}
    if (state.appliedIndex() >= commitIndex) {
      readBack = List.of();
    }
    replica.uncacheThrough(Math.min(state.appliedIndex(), commitIndex));
  }

  private boolean canApply() {
    return state.exists()
        && state.appliedIndex() < replica.commitIndex()
        && !state.isBusy()
        && !isHeldBack();
  }

  /** A learner's replay must not fill the store's queue: that would refuse the members' writes. */
  private boolean isHeldBack() {
    return !replica.isMember() && state.isBehind();
  }

  /** Whether committed entries are waiting for the disk or for their turn. */
  boolean isReplaying() {
    return state.appliedIndex() < replica.commitIndex() && (reading || isHeldBack());
  }

  /** Applies from the next entry on, if that is at hand. Otherwise it has the log read it. */
  private boolean applyNext() {
    long index = state.appliedIndex() + 1;
    Entries run = readBack.isEmpty() ? null : readBackAt(index);
    run = run == null ? log.cached(index) : run;
    if (run != null) {
      state.apply(run, Math.min(run.lastIndex(), replica.commitIndex()), answers);
    } else if (!reading && index > log.baseIndex()) {
      reading = true;
      log.read(index, READ_BYTES, this::onRead);
    }
    return run != null;
  }

  private @Nullable Entries readBackAt(long index) {
    return readBack.stream()
        .filter(run -> run.firstIndex() <= index && index <= run.lastIndex())
        .findFirst()
        .orElse(null);
  }

  private void onRead(List<Entry> entries) {
    reading = false;
    // An entry past the commit point could still be replaced.
    readBack =
        Entries.of(
            entries.stream().filter(entry -> entry.index() <= replica.commitIndex()).toList());
    replica.onReady();
  }
}
