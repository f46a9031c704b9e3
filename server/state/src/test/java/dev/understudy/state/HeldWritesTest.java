package dev.understudy.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.emulator.World;
import dev.understudy.protocol.Entry;
import dev.understudy.state.heap.Note;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A heap service's backup keeps a write that may yet be skipped out of its checkpoint. */
class HeldWritesTest {
  private final StateRig rig = new StateRig(new World(1), StateRig.Kind.HEAP);

  private void apply(Entry entry) {
    rig.log.partition(0).append(entry);
    rig.states.partition(0).apply(entry, null);
  }

  @Test
  void aCheckpointEndsBeforeAWriteThatThePrimaryHasNotGotPast() {
    rig.add(0, 10);
    apply(new Note.Held(0).addTo(rig.entry(11)));
    rig.checkpoint(0);
    rig.checkpoint(0);

    apply(new Note.Skip(11, "it failed", false).addTo(new Entry(1, 12, 0, 0, null)));
    rig.world.runFor(Duration.ofSeconds(2));

    assertNull(rig.states.partition(0).rerun().stop());
    rig.restart();
    assertEquals(10, rig.states.partition(0).appliedIndex());
    rig.assertExact(0);
  }
}
