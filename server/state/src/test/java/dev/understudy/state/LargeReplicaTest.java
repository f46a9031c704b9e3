package dev.understudy.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Rows;
import dev.understudy.emulator.Drive;
import dev.understudy.emulator.World;
import dev.understudy.marks.ExpectedToFail;
import dev.understudy.protocol.Entry;
import dev.understudy.state.rows.Changes;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Deleted rows go only when their replica or piece is rewritten, for which a full disk must have
 * room.
 */
class LargeReplicaTest {
  private static final long GB = 1_000_000_000;
  private static final byte[] GROUP = {1};

  @ParameterizedTest
  @EnumSource
  void aReplicaShrinksIfTwiceItsSizeIsFree(StateRig.Kind kind) {
    assertShrinks(kind, 2);
  }

  @Test
  @ExpectedToFail(value = "a replica is rewritten as a whole", with = "nothing came back")
  void soDoesOneThatFillsMostOfAMemoryStore() {
    assertShrinks(StateRig.Kind.MEMORY, 0.5);
  }

  @Test
  @ExpectedToFail(value = "a group is rewritten as a whole", with = "nothing came back")
  void soDoesOneGroupThatFillsMostOfADiskStore() {
    assertShrinks(StateRig.Kind.DISK, 0.5);
  }

  @ParameterizedTest
  @EnumSource
  void aSavedReplicaIsAsLargeAsItsRows(StateRig.Kind kind) {
    long bytes = ((PartitionHandle) withTwoMegabytes(kind).states.partition(0)).storedBytes();

    assertEquals(2e6, (double) bytes, 0.5e6);
  }

  private static StateRig withTwoMegabytes(StateRig.Kind kind) {
    StateRig rig = new StateRig(new World(1), kind);
    change(
        rig,
        changes -> {
          for (int row = 0; row < 2000; row++) {
            changes.put(GROUP, Rows.key(row), new byte[1000]);
          }
        });
    rig.checkpoint(0);
    rig.world.runFor(Duration.ofSeconds(60));
    return rig;
  }

  private static void assertShrinks(StateRig.Kind kind, double freeShare) {
    StateRig rig = withTwoMegabytes(kind);
    Drive drive = rig.machine.drive();
    long stored = storedBytes(drive);
    drive.resize(GB);
    drive.resize(drive.space().usedBytes() + (long) (freeShare * stored));
    change(rig, changes -> changes.deleteRange(GROUP, Rows.key(0), Rows.key(1000)));
    for (int second = 0; second < 120; second++) {
      ((NodeStates) rig.states).engine.giveBackSpace();
      rig.world.runFor(Duration.ofSeconds(1));
    }
    assertTrue(storedBytes(drive) < 0.6 * stored, "nothing came back");
  }

  private static long storedBytes(Drive drive) {
    return drive.list().entrySet().stream()
        .filter(file -> !file.getKey().startsWith("log-"))
        .mapToLong(file -> file.getValue())
        .sum();
  }

  private static void change(StateRig rig, Consumer<Changes> change) {
    Changes changes = new Changes();
    change.accept(changes);
    PartitionState state = rig.states.partition(0);
    Entry bare = new Entry(1, state.appliedIndex() + 1, 0, 0, null);
    rig.log.partition(0).append(bare);
    state.apply(bare.withEffect(changes.toEffect(new byte[0])), null);
    rig.world.runFor(Duration.ofSeconds(1));
  }
}
