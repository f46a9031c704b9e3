package dev.understudy.manager.placement;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Rack;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZonePlacementTest {
  /** Every zone numbers its racks from 0. */
  private static ModelFleet fleet(int machines, int zones, int racksEach, int loops) {
    List<Site> sites =
        IntStream.range(0, machines * loops)
            .mapToObj(
                i ->
                    new Site(
                        NodeIds.of(i / loops, i % loops),
                        new Rack(i / loops % zones, i / loops / zones % racksEach)))
            .toList();
    return new ModelFleet(sites, 75 * machines * loops, 3, Layout.DEFAULT_COPYSETS);
  }

  @ParameterizedTest
  @CsvSource({"3,3,1,1", "9,3,1,2", "300,3,10,1", "100,5,4,1", "40,4,1,3", "24,2,3,1"})
  void aNewClusterIsSpreadAndEven(int machines, int zones, int racksEach, int loops) {
    ModelFleet fleet = fleet(machines, zones, racksEach, loops);
    fleet.settle();

    assertEquals(0, fleet.copies);
    assertEquals(Math.min(3, zones), fleet.leastZones());
    assertEquals(3, fleet.leastRacks());
    assertEven(fleet.replicas());
    assertTrue(fleet.peers().getMax() <= 24, fleet.peers().toString());
  }

  @Test
  void unevenZonesAreSpreadOverAllTheSame() {
    ModelFleet fleet = fleet(31, 3, 4, 1);
    IntStream.range(31, 40).forEach(machine -> fleet.add(NodeIds.of(machine, 0), new Rack(0, 1)));
    fleet.settle();

    assertEquals(3, fleet.leastZones());
    assertTrue(fleet.replicas().getMin() > 0.8 * 31 * 75 / 20, fleet.replicas().toString());
  }

  @Test
  void aLostRackIsRebuiltInItsOwnZone() {
    ModelFleet fleet = fleet(60, 3, 4, 1);
    fleet.repair(fleet.fail(node -> NodeIds.machine(node) % 12 == 1));

    assertEquals(3, fleet.leastZones());
  }

  @Test
  void replicasReturnToAZoneThatWasGivenUp() {
    ModelFleet fleet = fleet(30, 3, 2, 1);
    fleet.repair(fleet.fail(node -> NodeIds.machine(node) % 3 == 2));
    assertEquals(2, fleet.leastZones());
    assertEquals(3, fleet.leastRacks());

    IntStream.range(30, 40).forEach(machine -> fleet.add(NodeIds.of(machine, 0), new Rack(2, 0)));
    fleet.settle();

    assertEquals(3, fleet.leastZones());
    assertEven(fleet.replicas());
  }

  private static void assertEven(IntSummaryStatistics counts) {
    assertTrue(counts.getMax() <= 1.2 * counts.getMin(), counts.toString());
  }
}
