package dev.understudy.node.replica;

import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.state.PartitionState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Feeds one partition's committed entries to its state, from memory or back from the disk. Runs
 * pass through as they are, so the loop's work does not grow with their length.
 */
final class Applier {
  private static final int READ_BYTES = 128 << 10;

  private final Replica replica;
  private final PartitionLog log;
  private final PartitionState state;
  private List<Entries> readBack = List.of();
  private boolean reading;

  /** The last term in which a write was seen to have its effect. Then all of that term's do. */
  private long termWithEffects;

  Applier(Replica replica) {
    this.replica = replica;
    this.log = replica.log;
    this.state = replica.state;
  }

  /** Applies as much as is committed and at hand. */
  void run() {
    while (canApply() && applyNext()) {}
    if (!readBack.isEmpty() && (!state.exists() || state.appliedIndex() >= replica.commitIndex())) {
      readBack = List.of();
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
    Entries run = runWith(index);
    if (run == null) {
      if (!reading && index > log.baseIndex()) {
        reading = true;
        log.read(index, READ_BYTES, this::onRead);
      }
      return false;
    }
    if (run.term() == termWithEffects) {
      state.apply(run.from(index).through(Math.min(run.lastIndex(), replica.commitIndex())));
      return true;
    }
    Decoder in = run.at(index);
    do {
      Entry entry = Entry.view(in);
      if (entry.effect() != null) {
        termWithEffects = run.term();
        return true;
      }
      state.apply(entry, null);
    } while (in.remaining() > 0 && state.appliedIndex() == index++ && canApply());
    return true;
  }

  private @Nullable Entries runWith(long index) {
    for (int i = 0; i < readBack.size(); i++) {
      if (readBack.get(i).firstIndex() <= index && index <= readBack.get(i).lastIndex()) {
        return readBack.get(i);
      }
    }
    return log.cached(index);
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
