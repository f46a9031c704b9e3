package dev.understudy.node.session;

import dev.understudy.state.PartitionCalls;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.machine.Position;
import dev.understudy.state.saved.HeapRows;
import dev.understudy.state.saved.SavedStateFinder;
import dev.understudy.state.snapshot.SnapshotId;
import dev.understudy.state.snapshot.SnapshotReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the saved states of one partition, a block at a time. */
final class StoredStateScan {
  private final int partition;
  private final Taker taker;
  private final List<byte[]> found = new ArrayList<>();
  private final SavedStateFinder finder = new SavedStateFinder((key, state) -> found.add(state));

  interface Taker {
    /** Takes some keys' states, and calls back with whether it wants more. */
    void onKeyStates(List<byte[]> states, Consumer<Boolean> wantsMore);

    /** What cannot be read ends it too, and is left to the repairs. */
    void onEnd(HeapRows.@Nullable Saved heapState);
  }

  StoredStateScan(int partition, Taker taker) {
    this.partition = partition;
    this.taker = taker;
  }

  void begin(PartitionCalls state) {
    state.export(
        0,
        export -> {
          if (export == null) {
            taker.onEnd(null);
          } else {
            Position position = new Position(export.index(), export.term());
            read(export, new SnapshotReader(new SnapshotId(partition, position, true)));
          }
        });
  }

  private void read(Snapshots.Export export, SnapshotReader reader) {
    export.next(
        block -> {
          if (block == null) {
            export.close();
            taker.onEnd(finder.heapState());
            return;
          }
          try {
            reader.add(
                block,
                0,
                block.length,
                (group, count, bytes) -> (key, value) -> finder.take(group, key, value));
          } catch (SnapshotReader.Unsupported unconverted) {
            giveUp(export);
            return;
          }
          List<byte[]> states = List.copyOf(found);
          found.clear();
          taker.onKeyStates(
              states,
              wantsMore -> {
                if (wantsMore) {
                  read(export, reader);
                } else {
                  giveUp(export);
                }
              });
        },
        () -> giveUp(export));
  }

  private void giveUp(Snapshots.Export export) {
    export.close();
    taker.onEnd(null);
  }
}
