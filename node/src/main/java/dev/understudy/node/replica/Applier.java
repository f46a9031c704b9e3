package dev.understudy.node.replica;

import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.state.PartitionState;
import java.util.List;

/** Feeds one partition's committed entries to its state, from memory or back from the disk. */
final class Applier {
  private static final int READ_BYTES = 128 << 10;

  private final Replica replica;
  private final PartitionLog log;
  private final PartitionState state;
  private List<Entry> readBack = List.of();
  private boolean reading;

  /** How many committed entries wait in {@link BackupApplies}. */
  long putOffEntries;

  Applier(Replica replica) {
    this.replica = replica;
    this.log = replica.log;
    this.state = replica.state;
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
    Primary primary = replica.primary();
    if (primary != null) {
      primary.writes.runWaiting();
    }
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
    long offset = readBack.isEmpty() ? -1 : index - readBack.get(0).index();
    if (offset >= 0 && offset < readBack.size()) {
      apply(readBack.get((int) offset));
      return true;
    }
    Entries run = log.cached(index);
    if (run != null) {
      replica.node.warmer.warm(run.bytes());
      Decoder in = run.at(index);
      do {
        apply(Entry.view(in));
        // Applying can call back, and so apply further entries from within.
      } while (in.remaining() > 0 && state.appliedIndex() == index++ && canApply());
    } else if (!reading && index > log.baseIndex()) {
      reading = true;
      log.read(index, READ_BYTES, this::onRead);
    }
    return run != null;
  }

  /**
   * The outcome of a write that has run is in its entry, so its caller need not wait for the rows.
   */
  private void apply(Entry entry) {
    PartitionState.Answer answer = replica.answerFor(entry.index());
    Effect effect = entry.effect();
    state.apply(entry, effect == null ? answer : null);
    if (effect != null && answer != null) {
      answer.accept(effect.status(), effect.result());
    }
  }

  private void onRead(List<Entry> entries) {
    reading = false;
    // An entry past the commit point could still be replaced.
    readBack = entries.stream().filter(entry -> entry.index() <= replica.commitIndex()).toList();
    replica.onReady();
  }
}
