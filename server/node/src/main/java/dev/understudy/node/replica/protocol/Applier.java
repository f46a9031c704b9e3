package dev.understudy.node.replica.protocol;

import dev.understudy.log.PartitionLog;
import dev.understudy.log.SharedLogRange;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.state.ReplicatedState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Feeds one partition's committed entries to its state, from memory or back from the disk. Runs
 * pass through as they are, so the loop's work does not grow with their length.
 */
public final class Applier implements LogReader {
  private final Replica replica;
  private final PartitionLog log;
  private final ReplicatedState state;
  private List<Entries> readBack = List.of();
  private boolean reading;
  private boolean hasTurn;

  /** New entries would then only pass through the cache, and weigh on the collector. */
  private boolean isFarBehind;

  /** The last term in which a write was seen to have its effect. Then all of that term's do. */
  private long termWithEffects;

  Applier(Replica replica) {
    this.replica = replica;
    this.log = replica.log;
    this.state = replica.state;
  }

  /** Applies as much as is committed and at hand. */
  void run() {
    while (canApply() && (replica.appliesAtLeisure() ? applyInItsSlice() : applyNext())) {}
    if (isFarBehind && (reading || hasTurn)) {
      log.uncacheThrough(replica.commitIndex());
    }
    if (hasTurn && (!state.exists() || state.appliedIndex() >= replica.commitIndex())) {
      hasTurn = false;
      replica.node.catchUps.replays().leave(this);
      dropReadBack();
    }
  }

  private boolean applyInItsSlice() {
    ReplaySlices slices = replica.node.replaySlices;
    if (!slices.hasTimeFor(replica)) {
      return false;
    }
    long startNanos = replica.node.parts.env().loopNanos();
    boolean applied = applyNext();
    slices.onSpent(replica.node.parts.env().loopNanos() - startNanos);
    return applied;
  }

  /** What is still needed of it will be read again. */
  public void dropReadBack() {
    readBack = List.of();
    replica.node.readBacks.remove(this);
  }

  private boolean canApply() {
    return state.exists()
        && state.appliedIndex() < replica.commitIndex()
        && !state.isBusy()
        && !isHeldBack();
  }

  /**
   * The replay of a learner or a stand-in must not fill the store's queue: that would refuse the
   * members' writes.
   */
  private boolean isHeldBack() {
    return replica.appliesAtLeisure() && state.isBehind();
  }

  /** Whether committed entries are waiting for the disk or for their turn. */
  boolean isReplaying() {
    return state.appliedIndex() < replica.commitIndex()
        && (reading || isHeldBack() || replica.node.replaySlices.holdsBack(replica));
  }

  /** Has its entries read ahead of other partitions', if calls wait for them. */
  private void hurryIfAwaited() {
    Primary primary = reading ? replica.primary() : null;
    if (primary != null && primary.isAwaited()) {
      replica.node.catchUps.replays().hurry(this);
    }
  }

  /** Applies from the next entry on, if that is at hand. Otherwise it has the log read it. */
  private boolean applyNext() {
    long index = state.appliedIndex() + 1;
    Entries run = runWith(index);
    if (run == null) {
      if (!reading && index > log.baseIndex()) {
        reading = true;
        hasTurn = false;
        dropReadBack();
        replica.node.catchUps.replays().join(this, log.placeOf(index));
      }
      hurryIfAwaited();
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
      } else if (replica.config().stream() != null) {
        replica.node.parts.observer().onStreamApplied(replica.partition, entry);
      }
      state.apply(entry);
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

  @Override
  public Replica replica() {
    return replica;
  }

  @Override
  public boolean isForAPeer() {
    return false;
  }

  @Override
  public boolean isCountedOn() {
    return !replica.appliesAtLeisure();
  }

  @Override
  public void readBatch(int maxBytes, @Nullable SharedLogRange sharedLogRange) {
    if ((replica.node.readBacks.isFull() && state.isBusy())
        || (replica.node.catchUps.replays().hasLongBatches()
            && (state.isBusy() || state.isBehind()))) {
      // It asks again when the state is ready.
      reading = false;
      replica.node.catchUps.replays().leave(this);
      return;
    }
    isFarBehind = sharedLogRange != null && sharedLogRange.endPlace() < log.endPlace();
    log.readRuns(
        state.appliedIndex() + 1,
        maxBytes,
        sharedLogRange,
        runs -> onRead(runs, sharedLogRange != null));
  }

  private void onRead(List<Entries> runs, boolean inStretch) {
    reading = false;
    hasTurn = true;
    replica.node.catchUps.replays().onRead(runs);
    // An entry past the commit point could still be replaced.
    long commitIndex = replica.commitIndex();
    readBack =
        runs.stream()
            .filter(run -> run.firstIndex() <= commitIndex)
            .map(run -> run.through(Math.min(run.lastIndex(), commitIndex)))
            .toList();
    replica.node.readBacks.add(this, readBack);
    // A state that has stopped would keep its turn for good, unless a stretch's end takes it.
    if (!inStretch || readBack.isEmpty() || replica.isRemoved()) {
      replica.node.catchUps.replays().leave(this);
    }
    replica.onReady();
  }
}
