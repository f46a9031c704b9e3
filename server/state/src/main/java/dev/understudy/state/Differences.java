package dev.understudy.state;

import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.LogSummary;
import dev.understudy.protocol.Room;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.ShardedState;
import dev.understudy.state.runs.difference.DifferenceImport;
import dev.understudy.state.runs.difference.KeptChanges;
import dev.understudy.state.streams.StreamEngine;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Says when one state gives a difference, and when it takes one. It ends with that state. */
final class Differences {
  private final NodeStates node;
  private final PartitionHandle handle;
  private @Nullable KeptChanges kept;
  private boolean isUnfit;

  Differences(NodeStates node, PartitionHandle handle) {
    this.node = node;
    this.handle = handle;
  }

  void keep() {
    if (kept != null && kept.isLost()) {
      end();
    }
    ShardedState state = kept == null && handle.reachedIndex() > 0 ? handle.soundState() : null;
    Position base = state == null ? null : handle.furthest();
    if (state != null && base != null) {
      kept = new KeptChanges(state, base);
    }
  }

  void onApplied(long index, long term) {
    if (kept != null) {
      kept.onApplied(index, term);
    }
  }

  void end() {
    if (kept != null) {
      kept.end();
      kept = null;
    }
  }

  boolean areKeptFor(long minIndex, Snapshots.Held held) {
    return kept != null && !kept.isLost() && (handle.appliedIndex() < minIndex || kept.fits(held));
  }

  void export(long minIndex, Snapshots.Held held, Consumer<Snapshots.@Nullable Export> then) {
    KeptChanges changes = kept;
    if (changes != null && changes.fits(held)) {
      handle.export(minIndex, whole -> then.accept(changes.differenceOf(whole)));
    } else {
      then.accept(null);
    }
  }

  /** A disk that is short of space takes the whole state, which frees the deleted rows at once. */
  private @Nullable ShardedState shelvedState() {
    boolean mayTake =
        handle.isShelved()
            && !isUnfit
            && node.space.room() == Room.ENOUGH
            && node.switchboard.level() >= Levels.THIRD;
    return mayTake ? handle.soundState() : null;
  }

  Snapshots.@Nullable Held held() {
    ShardedState state = shelvedState();
    Position reached = state == null ? null : handle.furthest();
    if (reached == null) {
      return null;
    }
    Position stored = handle.lastStored();
    PartitionLog log = handle.ownLog();
    return new Snapshots.Held(
        stored.isIn(log)
            ? log.summary()
            : new LogSummary(
                List.of(new LogSummary.Run(stored.index(), stored.term())), stored.index()),
        new EntryId(reached.term(), reached.index()));
  }

  Snapshots.@Nullable Import startImport(Position end, long baseIndex) {
    if (shelvedState() == null || !(node.engine instanceof StreamEngine engine)) {
      return null;
    }
    // It would miss the terms of what the import applies.
    end();
    int number = handle.partition;
    DifferenceImport.Shelved shelved =
        new DifferenceImport.Shelved() {
          @Override
          public @Nullable ShardedState state() {
            return shelvedState();
          }

          @Override
          public PartitionLog ownLog() {
            return handle.ownLog();
          }

          @Override
          public Snapshots.Import startImport(List<RunState> under) {
            node.evictFor(number);
            return engine.startImport(
                number,
                end,
                under,
                built -> {
                  node.env.reached("copy: a difference is installed");
                  handle.install(built, end);
                });
          }

          @Override
          public void onUnfit() {
            node.env.reached("copy: a difference does not fit");
            isUnfit = true;
          }
        };
    return new DifferenceImport(node.env, number, shelved, baseIndex);
  }
}
