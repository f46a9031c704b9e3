package dev.understudy.node.replica;

import dev.understudy.log.PartitionLog;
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
  private List<Entry> readBack = List.of();
  private boolean reading;

  Applier(Replica replica) {
    this.replica = replica;
    this.log = replica.log;
    this.state = replica.state;
  }

  /** Applies as much as is committed and at hand. */
  void run() {
    long commitIndex = replica.commitIndex();
    if (!state.exists()) {
      readBack = List.of();
      replica.uncacheThrough(commitIndex);
      return;
    }
    while (state.exists() && state.appliedIndex() < commitIndex && !state.isBusy()) {
      Entry entry = entryAt(state.appliedIndex() + 1);
      if (entry == null) {
        break;
      }
      state.apply(entry, replica.answerFor(entry.index()));
    }
    if (state.appliedIndex() >= commitIndex) {
      readBack = List.of();
    }
    replica.uncacheThrough(Math.min(state.appliedIndex(), commitIndex));
  }

  private @Nullable Entry entryAt(long index) {
    if (!readBack.isEmpty()) {
      long offset = index - readBack.get(0).index();
      if (offset >= 0 && offset < readBack.size()) {
        return readBack.get((int) offset);
      }
    }
    Entry cached = log.cached(index);
    if (cached == null && !reading && index > log.baseIndex()) {
      reading = true;
      log.read(index, READ_BYTES, this::onRead);
    }
    return cached;
  }

  private void onRead(List<Entry> entries) {
    reading = false;
    // An entry past the commit point could still be replaced.
    readBack = entries.stream().filter(entry -> entry.index() <= replica.commitIndex()).toList();
    replica.onReady();
  }
}
