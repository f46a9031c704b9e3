package dev.understudy.manager.placement;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Room;
import dev.understudy.protocol.report.DiskUse;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Twelve nodes in three racks start with 90 replicas each, and a replica takes 1,000 bytes. */
class SpacePlacementTest {
  private static final int NODES = 12;

  private final ModelFleet fleet = new ModelFleet(ModelFleet.sites(NODES, 3, 1), 360, 3, 4);

  private int held(int node) {
    return (int)
        Arrays.stream(fleet.members).flatMapToInt(Arrays::stream).filter(n -> n == node).count();
  }

  private void report(IntUnaryOperator roomForReplicas) {
    IntStream.range(0, NODES)
        .forEach(node -> report(node, roomForReplicas.applyAsInt(node), List.of()));
  }

  private void report(int node, int roomForReplicas, List<DiskUse.Size> largest) {
    long bytes = 1000L * held(node);
    fleet.placement.setDisk(
        node,
        new DiskUse(
            Room.ENOUGH, bytes, 0, 0, 1000L * roomForReplicas, bytes, held(node), largest, false));
  }

  @Test
  void unevenDisksWithRoomMoveNothing() {
    report(node -> node == 0 ? 120 : 10_000);
    fleet.settle();
    assertEquals(0, fleet.copies);
  }

  @Test
  void aSmallDiskGivesWhatItMustOnOneReportAndGetsNothingBack() {
    report(node -> node == 0 ? 50 : 1000);
    fleet.settle();
    assertEquals(40, held(0));
    int copies = fleet.copies;
    assertTrue(copies <= 65, copies + " copies, where 50 are needed");

    report(node -> node == 0 ? 50 : 1000);
    fleet.settle();
    assertEquals(copies, fleet.copies);
  }

  @Test
  void whereAllAreTightTheyFillAlike() {
    IntUnaryOperator room = node -> node < 6 ? 80 : 120;
    report(room);
    fleet.settle();
    for (int node = 0; node < NODES; node++) {
      assertEquals(0.9, (double) held(node) / room.applyAsInt(node), 0.04);
    }
  }

  @Test
  void equalDisksThatMergesSwellInTurnSoonMoveNothing() {
    swellInTurn(2);
    int copies = fleet.copies;

    swellInTurn(10);
    assertEquals(copies, fleet.copies);
  }

  /** Each disk goes from 70 to 83% and back once in a round. */
  private void swellInTurn(int rounds) {
    for (int step = 0; step < rounds * NODES; step++) {
      for (int node = 0; node < NODES; node++) {
        long bytes = (700 + 12L * ((step + node) % NODES)) * held(node);
        fleet.placement.setDisk(
            node,
            new DiskUse(Room.ENOUGH, bytes, 0, 0, 90_000, bytes, held(node), List.of(), false));
      }
      fleet.settle();
    }
  }

  @Test
  void aFullNodeMayTakeSmallerCopiesThatLeaveItHalfOfItsReserve() {
    int[] others = {1, 2};
    report(node -> 1000);

    reportFull(0, 150_000);
    assertTrue(fleet.placement.gainsRoomByCopies(0, 7, others));
    reportFull(0, 120_000);
    assertFalse(fleet.placement.gainsRoomByCopies(0, 7, others));
  }

  /** It has 10,000 bytes free, and a reserve of 100,000. */
  private void reportFull(int node, long bytes) {
    fleet.placement.setDisk(
        node,
        new DiskUse(
            Room.FULL,
            bytes,
            10_000,
            100_000,
            bytes - 90_000,
            bytes,
            held(node),
            List.of(),
            false));
  }

  @Test
  void aLargePartitionGoesOnlyWhereItFits() {
    int[] staying = Arrays.copyOf(fleet.members[7], 2);
    int roomy =
        IntStream.range(0, NODES)
            .filter(node -> fleet.rack(node) == fleet.rack(fleet.members[7][2]))
            .findFirst()
            .orElseThrow();
    report(node -> node == roomy ? 1000 : 150);
    report(staying[0], 150, List.of(new DiskUse.Size(7, 100_000)));

    assertEquals(roomy, fleet.placement.chooseHolder(7, staying, node -> true));
    assertEquals(NodeIds.NONE, fleet.placement.chooseHolder(7, staying, node -> node != roomy));
    assertNotEquals(NodeIds.NONE, fleet.placement.chooseHolder(8, staying, node -> node != roomy));
  }
}
