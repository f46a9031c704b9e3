package dev.understudy.manager.placement;

import static dev.understudy.manager.placement.ModelFleet.sites;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.manager.placement.Placement.Use;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Rack;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private static ModelFleet fleet(int machines, int racks, int partitions) {
    return new ModelFleet(sites(machines, racks, 1), partitions, 3, Layout.DEFAULT_COPYSETS);
  }

  private static void assertWithin(double share, IntSummaryStatistics counts) {
    assertTrue(
        counts.getMin() >= counts.getAverage() * (1 - share)
            && counts.getMax() <= counts.getAverage() * (1 + share),
        counts.toString());
  }

  @Test
  void everyShapeOfFleetKeepsReplicasApartAndNeedsNoMove() {
    Random random = new Random(1);
    long checksum = 0;
    for (int round = 0; round < 3000; round++) {
      int machines = 1 + random.nextInt(round % 10 == 0 ? 130 : 14);
      int racks = 1 + random.nextInt(Math.min(machines, 9));
      int loops = random.nextBoolean() ? 1 : 1 + random.nextInt(4);
      int replicas = 1 + random.nextInt(5);
      int partitions = 1 + random.nextInt(random.nextBoolean() ? 40 : 1000);
      String shape = List.of(machines, racks, loops, replicas, partitions).toString();
      ModelFleet fleet = new ModelFleet(sites(machines, racks, loops), partitions, replicas, 8);
      assertEquals(Math.min(replicas, machines), fleet.leastMachines(), shape);
      assertEquals(Math.min(replicas, racks), fleet.leastRacks(), shape);
      assertEquals(List.of(), fleet.placement.moves(10, partition -> true), shape);
      checksum = checksum * 1_000_003 + Arrays.deepHashCode(fleet.members);
    }
    assertEquals(6694845391738721521L, checksum, "these are not the layouts of release 0.6");
  }

  @Test
  void aLargeFleetIsEvenWithFewPeers() {
    ModelFleet fleet = fleet(1000, 20, 75_000);
    assertWithin(0.01, fleet.replicas());
    assertWithin(0.03, fleet.primaries());
    assertTrue(fleet.peers().getMax() <= 18, fleet.peers().toString());
  }

  @Test
  void copysetsJoinEqualLoopsAndOddLoopsStillGetWork() {
    List<Site> sites = new ArrayList<>(sites(6, 3, 2));
    for (int[] members : new ModelFleet(sites, 240, 3, 8).members) {
      assertEquals(1, Arrays.stream(members).map(NodeIds::loop).distinct().count());
    }
    sites.add(new Site(NodeIds.of(0, 2), Rack.of(0)));
    ModelFleet uneven = new ModelFleet(sites, 240, 3, 8);
    assertEquals(3, uneven.leastRacks());
    assertTrue(uneven.replicas().getMin() > 0);
  }

  /** The managers dismiss such a learner, so the move would be begun again for ever. */
  @Test
  void noCopyGoesToAnotherLoopOfAMachineThatHasOne() {
    ModelFleet fleet = new ModelFleet(sites(5, 5, 1), 40, 4, 8);
    for (int machine = 0; machine < 5; machine++) {
      fleet.add(NodeIds.of(machine, 1), machine);
    }
    List<Move> moves = fleet.placement.moves(40, partition -> true);
    assertTrue(moves.size() > 0);
    for (Move move : moves) {
      for (int holder : fleet.members[move.partition()]) {
        assertTrue(NodeIds.machine(holder) != NodeIds.machine(move.to()), move.toString());
      }
    }
  }

  @Test
  void aLostRackIsSpreadOverPeersAndRebuiltWithoutManyNewOnes() {
    ModelFleet fleet = fleet(400, 8, 30_000);
    List<Integer> hit = fleet.fail(node -> node % 8 == 3);
    assertWithin(0.25, fleet.primaries());
    fleet.repair(hit);
    assertEquals(3, fleet.leastRacks());
    fleet.settle();
    assertWithin(0.10, fleet.replicas());
    assertTrue(fleet.peers().getMax() <= 32, fleet.peers().toString());
  }

  @Test
  void aStandInIsAPeerInAnotherRack() {
    ModelFleet fleet = fleet(400, 8, 30_000);
    int[] members = fleet.members[0];
    int standIn =
        fleet.placement.chooseHolder(
            0, new int[] {members[0]}, node -> node != members[1] && node != members[2]);
    assertNotEquals(fleet.rack(members[0]), fleet.rack(standIn));
    assertTrue(
        Arrays.stream(fleet.members)
            .anyMatch(
                nodes ->
                    Arrays.stream(nodes)
                            .filter(node -> node == standIn || node == members[0])
                            .count()
                        == 2));
    assertEquals(NodeIds.NONE, fleet.placement.chooseHolder(0, members, node -> false));
  }

  @Test
  void growingFromTwelveToEighteenMovesAThird() {
    for (int racks : new int[] {3, 6}) {
      ModelFleet fleet = fleet(12, racks, 900);
      IntStream.range(12, 18).forEach(node -> fleet.add(node, node % racks));
      fleet.settle();
      assertTrue(fleet.copies <= 945, fleet.copies + " copies");
      assertWithin(0.10, fleet.replicas());
      assertEquals(3, fleet.leastRacks());
    }
  }

  @Test
  void oneNewNodeInALargeFleetGetsFewPeers() {
    ModelFleet fleet = fleet(400, 8, 30_000);
    fleet.add(400, 0);
    fleet.settle();
    assertWithin(0.10, fleet.replicas());
    assertTrue(fleet.peers().getMax() <= 32, fleet.peers().toString());
  }

  @Test
  void drainingEmptiesANode() {
    ModelFleet fleet = fleet(12, 6, 900);
    fleet.placement.setNode(5, fleet.rackOf.get(5), Use.DRAINING);
    fleet.settle();
    assertTrue(
        Arrays.stream(fleet.members).flatMapToInt(Arrays::stream).noneMatch(node -> node == 5));
    fleet.rackOf.remove(5);
    assertWithin(0.10, fleet.replicas());
    assertEquals(3, fleet.leastRacks());
  }

  @Test
  void racksAreSharedOnlyWhileTooFewAreUp() {
    ModelFleet fleet = fleet(9, 3, 90);
    fleet.repair(fleet.fail(node -> node % 3 == 0));
    assertEquals(3, fleet.leastMachines());
    assertEquals(2, fleet.leastRacks());
    IntStream.of(0, 3, 6).forEach(node -> fleet.add(node, 0));
    fleet.settle();
    assertEquals(3, fleet.leastRacks());
  }

  @Test
  void successorsShareAFailedNodesPrimariesByWhatEachHasCarried() {
    ModelFleet fleet = fleet(3, 3, 90);
    for (int each = 0; each < 90; each++) {
      int primary = each < 3 ? 0 : 1 + each % 2;
      fleet.set(each, new int[] {primary, (primary + 1) % 3, (primary + 2) % 3});
    }
    fleet.placement.noteWhatEachCarries();
    fleet.fail(node -> node == 2);
    assertTrue(fleet.primaries().getMin() <= 10, fleet.primaries().toString());
  }

  @Test
  void aHotPartitionIsCopiedOnlyIfNoMemberHasRoomForIt() {
    ModelFleet fleet = fleet(6, 3, 60);
    int[] members = fleet.members[0];
    fleet.placement.blendPartitionLoad(0, 400_000, 1);
    fleet.placement.blendNodeLoad(members[0], 800_000, 1);
    fleet.placement.markHot(node -> true, node -> true, node -> {});
    assertEquals(List.of(), fleet.placement.moves(10, partition -> true));

    fleet.placement.blendNodeLoad(members[1], 400_000, 1);
    fleet.placement.blendNodeLoad(members[2], 400_000, 1);
    assertEquals(0, fleet.placement.moves(10, partition -> true).get(0).partition());
  }
}
