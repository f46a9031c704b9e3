package dev.understudy.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.World;
import dev.understudy.env.Work;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.state.StateRig.Kind;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WriteBackOfIdsTest {
  @Test
  void whatIsStoredGrowsWithTheWritesAndNotWithTheIdsThatAreHeld() {
    World world = new World(1);
    StateRig rig = new StateRig(world, Kind.DISK);
    rig.settings = StateSettings.DEFAULTS;
    rig.restart();
    int writes = 60_000;
    long appliedBytes = 0;
    for (int index = 1; index <= writes; index++) {
      Write write = new Write(index, 1, 0, 0, rig.increment("n".repeat(200) + index));
      Entry entry = new Entry(1, index, 0, 0, write);
      appliedBytes += entry.weightBytes();
      rig.states.partition(0).apply(entry, null);
      if (index % 100 == 0) {
        world.runFor(Duration.ofMillis(10));
      }
    }
    world.runFor(Duration.ofSeconds(1));
    long storedBytes = rig.machine.count(Work.DISK_BYTE);
    assertEquals(writes, rig.states.partition(0).appliedIndex());
    assertTrue(
        storedBytes > appliedBytes / 4 && storedBytes < 4 * appliedBytes, "stored " + storedBytes);
  }
}
