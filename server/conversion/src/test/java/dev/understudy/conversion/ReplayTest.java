package dev.understudy.conversion;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.StateMachine;
import dev.understudy.service.Versions;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.state.StateSettings;
import dev.understudy.state.ids.RequestIds;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.rows.GuardedStore;
import dev.understudy.state.saved.HeapRows;
import dev.understudy.state.snapshot.Frames;
import dev.understudy.state.snapshot.HeapImage;
import dev.understudy.state.snapshot.SnapshotId;
import dev.understudy.state.snapshot.SnapshotReader;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ReplayTest {
  private static final SnapshotId IDENTITY = new SnapshotId(0, new Position(100, 1), true);

  interface Counts {
    @Write
    long increment(@Key String name);
  }

  static final class OnHeap implements Counts, HeapState<Map<String, Long>> {
    private Map<String, Long> counts = new TreeMap<>();

    @Override
    public long increment(String name) {
      return counts.merge(name, 1L, Long::sum);
    }

    @Override
    public Map<String, Long> save() {
      return counts;
    }

    @Override
    public void load(Map<String, Long> state) {
      counts = state;
    }
  }

  /** It holds fifty counters at 2, from the hundred writes of three clients. */
  @Test
  void aCheckpointFileOfTheFirstVersionKeepsItsStateAndIds() throws IOException {
    SnapshotReader old = new SnapshotReader(IDENTITY);
    old.takeReleasedHeap();
    GroupTable table = new GroupTable(0);
    SnapshotReader.RowSink sink = (name, count, bytes) -> table.rows(name)::put;
    try (InputStream in = getClass().getResourceAsStream("/checkpoints-0.1.0/heap")) {
      Frames.read(
          in.readAllBytes(), 0, (bytes, offset, length) -> old.add(bytes, offset, length, sink));
    }
    BoundService service = Services.bind(OnHeap.class);
    Replay replay = new Replay(Versions.of(service), StateSettings.DEFAULTS, new Course());

    replay.load(old.releasedHeap());
    replay.finish();

    SnapshotReader converted = new SnapshotReader(IDENTITY);
    replay
        .outcome()
        .blocksOf(IDENTITY)
        .forEach(block -> converted.add(block, 0, block.length, sink));
    StateMachine machine = service.open(new GuardedStore(table));
    machine.loadState(new HeapRows(table.rows(SystemGroups.heapState())).read().state());
    TypedMethod increment = service.contract().method("increment");
    assertEquals(3L, increment.decode(machine.write(increment.encode("c49"), 0, 0)));
    var last = new dev.understudy.protocol.Write(0, 99, 0, 89, increment.encode("c49"));
    assertEquals(
        RequestIds.Verdict.REPEATED, RequestIds.decode(converted.ids(), 1).preview(last, 0));
  }

  static final class Linking implements Counts, HeapState<Map<String, Long>> {
    private Map<String, Long> counts = new TreeMap<>();

    @Override
    public long increment(String name) {
      return counts.merge(name, 1L, Long::sum);
    }

    @Override
    public Map<String, Long> save() {
      return new LinkedHashMap<>(counts);
    }

    @Override
    public void load(Map<String, Long> state) {
      counts = state;
    }
  }

  @Test
  void aSortedMapThatComesBackLinkedStopsTheConversion() {
    Replay replay =
        new Replay(Versions.of(Services.bind(Linking.class)), StateSettings.DEFAULTS, new Course());
    replay.load(new HeapImage(new Position(0, 0), new byte[0], new byte[0]));

    assertThrows(Obstacle.class, replay::finish);
  }
}
