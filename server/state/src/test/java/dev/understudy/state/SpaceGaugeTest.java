package dev.understudy.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.World;
import dev.understudy.protocol.report.DiskUse;
import dev.understudy.protocol.report.DiskUse.Size;
import dev.understudy.protocol.wire.Levels;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The managers give a node copies by what it says that its replicas take. */
class SpaceGaugeTest {
  private static final long REPLICA_BYTES = 100_000_000;

  @Test
  void copiesThatHaveArrivedSinceTheLastReadingTakeRoom() {
    StateRig rig = new StateRig(new World(1), StateRig.Kind.DISK);
    NodeStates node = (NodeStates) rig.states;
    SpaceGauge gauge = new SpaceGauge(node.env, node.log, node.engine, List::of);
    rig.machine.drive().resize(10 * REPLICA_BYTES);
    gauge.onTick(node.env.nanos(), 1, Levels.SECOND);
    int copies = 0;
    for (; copies < 20 && gauge.hasRoomToLearn(REPLICA_BYTES); copies++) {
      gauge.onImported(REPLICA_BYTES);
    }
    assertEquals(8, copies);
  }

  @Test
  void copiesThatBeginTogetherLeaveTheReserveAndOneAloneHalfOfIt() {
    StateRig rig = new StateRig(new World(1), StateRig.Kind.DISK);
    NodeStates node = (NodeStates) rig.states;
    SpaceGauge gauge = new SpaceGauge(node.env, node.log, node.engine, List::of);
    rig.machine.drive().resize(300_000_000);
    gauge.onTick(node.env.nanos(), 1, Levels.SECOND);
    DiskUse use = Objects.requireNonNull(gauge.use());
    long aboveReserve = use.freeBytes() - use.reserveBytes();

    assertTrue(gauge.hasRoomToCopy(1000, aboveReserve * 3 / 4));
    assertFalse(gauge.hasRoomToCopy(1000, aboveReserve));
    assertTrue(gauge.hasRoomToCopy(aboveReserve, aboveReserve));
    long toHalf = aboveReserve + use.reserveBytes() / 2 - 1000;
    assertFalse(gauge.hasRoomToCopy(toHalf, toHalf), "its parity needs room too");
  }

  @Test
  void aNodeThatHasJustErasedReplicasReportsWhatItsNewOnesTake() {
    StateRig rig = new StateRig(new World(1), StateRig.Kind.DISK);
    NodeStates node = (NodeStates) rig.states;
    List<Size> oneCopiedAndOneBegun = List.of(new Size(0, REPLICA_BYTES), new Size(1, 0));
    SpaceGauge gauge = new SpaceGauge(node.env, node.log, node.engine, () -> oneCopiedAndOneBegun);
    rig.machine.drive().resize(100 * REPLICA_BYTES);
    gauge.onErased();
    for (int copied = 1; copied <= 2; copied++) {
      rig.machine.drive().holdBallast(copied * REPLICA_BYTES);
      gauge.onTick(node.env.nanos() + copied * 1_000_000_000L, 1, Levels.SECOND);
      long reported = Objects.requireNonNull(gauge.use()).stateBytes();
      assertEquals(copied, Math.round((double) reported / REPLICA_BYTES));
    }
  }
}
