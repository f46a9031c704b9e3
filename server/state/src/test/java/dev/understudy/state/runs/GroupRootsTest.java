package dev.understudy.state.runs;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.protocol.Entry;
import dev.understudy.state.machine.Position;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.runs.block.CachedReader;
import dev.understudy.state.runs.file.Run;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A note in the cache must never stand for another group, or for runs that it does not name. */
class GroupRootsTest {
  private final EngineRig rig = new EngineRig(EngineRig.Kind.DISK);
  private final RunState state = (RunState) rig.state;
  private final Layers layers = new Layers(state, Position.EMPTY, null);

  private void storeRun(byte[] group, long row) {
    Changes changes = new Changes();
    changes.put(group, Rows.key(row), new byte[1]);
    Entry entry = new Entry(1, state.appliedIndex() + 1, 0, 0, null);
    state.apply(entry.withEffect(changes.toEffect(new byte[0])), null);
    rig.checkpoint();
    layers.nextStored = state.shard.stored();
    layers.useNextRuns();
  }

  private List<Long> scan(byte[] group) {
    List<Long> rows = new ArrayList<>();
    // These layers hear of no change, and cached rows would hide the notes.
    layers.afterLastCall();
    layers
        .rows(group)
        .ascend(Rows.key(0), Rows.key(99), (key, value) -> rows.add(Rows.number(key)));
    assertTrue(layers.hasNotes);
    return rows;
  }

  @Test
  void groupsWhoseNotesHaveOneNameKeepTheirOwnRows() {
    Map<Long, byte[]> byNote = new HashMap<>();
    Random random = new Random(1);
    byte[] one;
    byte[] other;
    do {
      one = Long.toHexString(random.nextLong()).getBytes(StandardCharsets.UTF_8);
      other = byNote.put(new GroupRows(layers, one).noteName(), one);
    } while (other == null);
    storeRun(one, 1);
    storeRun(other, 2);

    assertEquals(List.of(1L), scan(one));
    assertEquals(List.of(2L), scan(other));
    assertEquals(List.of(1L), scan(one));
  }

  @Test
  void aRootWithLongKeysDoesNotStayOnTheHeap() {
    byte[] group = "x".repeat(60_000).getBytes(StandardCharsets.UTF_8);
    storeRun(group, 1);
    assertEquals(1, layers.rows(group).get(Rows.key(1)).length);

    CachedReader reader = layers.worker.readers.take(true);
    Run run = layers.runs.pieces().get(0).run();
    assertNotSame(run.root(reader).bytes(), run.root(reader).bytes());
  }

  @Test
  void aScanSeesRunsThatWereFlushedOrMergedAfterItsNote() {
    byte[] group = {1};
    List<Long> rows = new ArrayList<>();
    for (long row = 0; row < 50; row++) {
      storeRun(group, row);
      rows.add(row);
      assertEquals(rows, scan(group));
    }
    assertTrue(layers.runs.tiers.size() < 50, "nothing was merged");
  }
}
