package dev.understudy.simulation.audit;

import dev.understudy.env.Completion;
import dev.understudy.simulation.check.SavedState;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import dev.understudy.state.snapshot.SnapshotId;
import dev.understudy.state.snapshot.SnapshotReader;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Takes copies of partitions for a checker, and has none to give. */
public final class StateReader implements Snapshots {
  private final ObjIntConsumer<SavedState> onRead;

  public StateReader(ObjIntConsumer<SavedState> onRead) {
    this.onRead = onRead;
  }

  @Override
  public void export(int partition, long minIndex, Consumer<@Nullable Export> then) {
    then.accept(null);
  }

  @Override
  public Import startImport(int partition, long index, long term) {
    SavedState state = new SavedState(new Position(index, term));
    SnapshotReader reader = new SnapshotReader(new SnapshotId(partition, state.position, true));
    return new Import() {
      @Override
      public void add(byte[] block, Completion done) {
        reader.add(
            block,
            0,
            block.length,
            (group, count, bytes) -> (key, value) -> state.accept(group, key, value));
        done.onComplete(null);
      }

      @Override
      public void finish(Completion done) {
        state.setIds(reader.ids());
        done.onComplete(null);
        onRead.accept(state, partition);
      }

      @Override
      public void abandon() {}
    };
  }
}
