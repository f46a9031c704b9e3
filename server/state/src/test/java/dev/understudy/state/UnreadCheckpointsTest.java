package dev.understudy.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.World;
import dev.understudy.state.StateRig.Kind;
import dev.understudy.state.memory.Pack;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A checkpoint that cannot be read or loaded just now is not damaged, and is kept. */
class UnreadCheckpointsTest {
  private final World world = new World(1);

  private StateRig saved(Kind kind) {
    StateRig rig = new StateRig(world, kind);
    rig.add(0, 100);
    rig.checkpoint(0);
    return rig;
  }

  private static boolean isPack(String name) {
    return Pack.numberOf(name) >= 0;
  }

  private static void assertStopsAndLosesNothing(StateRig rig) {
    rig.world.runFor(Duration.ofMinutes(1));
    assertEquals(List.of(), rig.damaged);
    assertNotNull(rig.machine.haltReason());
    rig.machine.drive().heal();
    rig.start();
    assertEquals(100, rig.states.partition(0).appliedIndex());
    rig.assertExact(0);
  }

  @Test
  void aHeadThatCannotBeReadIsNotSetAside() {
    StateRig rig = saved(Kind.MEMORY);
    rig.machine.drive().failReads(UnreadCheckpointsTest::isPack);
    rig.restart();
    assertStopsAndLosesNothing(rig);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Pack.HEAD_BYTES / 2})
  void eitherHalfOfAHeadWillDo(int badSector) {
    StateRig rig = saved(Kind.MEMORY);
    rig.machine.drive().list().keySet().stream()
        .filter(UnreadCheckpointsTest::isPack)
        .forEach(name -> rig.machine.drive().failSector(name, badSector));
    rig.restart();
    assertTrue(rig.machine.isRunning());
    assertEquals(100, rig.states.partition(0).appliedIndex());
    rig.assertExact(0);
  }

  @ParameterizedTest
  @CsvSource({"MEMORY, false", "MEMORY, true"})
  void contentsThatCannotBeReadAreNotSetAside(Kind kind, boolean restarts) {
    StateRig rig = saved(kind);
    int[] reads = {0};
    rig.machine.drive().failReads(name -> isPack(name) && ++reads[0] > 1);
    rig.restart();
    assertTrue(rig.states.partition(0).isBusy());
    world.runFor(Duration.ofMinutes(1));
    assertEquals(List.of(), rig.damaged);
    assertTrue(rig.machine.isRunning());
    assertNotNull(rig.states.partition(0).stop());
    rig.machine.drive().heal();
    if (restarts) {
      rig.restart();
    }
    assertEquals(100, rig.states.partition(0).appliedIndex());
    rig.assertExact(0);
  }
}
