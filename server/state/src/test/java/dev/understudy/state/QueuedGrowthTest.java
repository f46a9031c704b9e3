package dev.understudy.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.World;
import dev.understudy.protocol.Entry;
import dev.understudy.service.call.DroppedResults;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueuedGrowthTest implements PartitionState.Completed {
  private static final int WRITES = 2000;

  private final List<Entry> ran = new ArrayList<>();

  @Test
  void writesThatWereQueuedBeforeADiskFilledAreDroppedToo() {
    StateRig rig = new StateRig(new World(1), StateRig.Kind.MEMORY);
    PartitionState state = rig.states.partition(0);
    assertTrue(state.canRunAfter(0));
    for (int index = 1; index <= WRITES; index++) {
      state.run(rig.entry(index), this);
    }
    rig.world.await(() -> ran.size() == WRITES, StateRig.LIMIT);

    assertEquals(List.of(false, true), List.of(lackedSpace(0), lackedSpace(WRITES - 1)));
  }

  private boolean lackedSpace(int write) {
    return new String(ran.get(write).effect().result(), StandardCharsets.ISO_8859_1)
        .contains(DroppedResults.NO_SPACE);
  }

  @Override
  public void accept(Entry entry) {
    ran.add(entry);
  }

  /** The first write fills the disk. */
  @Override
  public Growth growth() {
    return ran.isEmpty() ? Growth.ANY : Growth.NEGATIVE;
  }
}
