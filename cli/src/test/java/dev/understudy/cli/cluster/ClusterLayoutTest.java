package dev.understudy.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.cli.cluster.ClusterLayout.Place;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterLayoutTest {
  private static ClusterLayout fleet(
      int nodes, int racks, List<String> hosts, int managerHosts, int index) {
    return new ClusterLayout(nodes, racks, 1, 5, 1000, 3, 2, 7000, 0, hosts, managerHosts, index);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 45, 85, 165})
  void machinesAgreeOnWhoRunsWhat(int machines) {
    List<String> hosts = IntStream.range(0, machines).mapToObj(index -> "h" + index).toList();
    List<String> names = new ArrayList<>();
    for (int index = 0; index < machines; index++) {
      List<Place> places = fleet(4000, 80, hosts, 5, index).places();
      assertEquals(index < 5 ? 1 : 4000 / (machines - 5), places.size());
      assertEquals(places.size(), places.stream().map(Place::port).distinct().count());
      assertTrue(machines < 85 || places.stream().map(Place::rack).distinct().count() == 1);
      places.forEach(place -> names.add(place.machine().toString()));
    }
    assertEquals(4005, names.stream().distinct().count());
  }

  @Test
  void growingMovesNoProcess() {
    ClusterLayout before = fleet(12, 3, List.of("a/2", "b/0", "c/1", "d/2"), 0, 3);
    assertTrue(before.withNodes(18).places().containsAll(before.places()));
    assertTrue(before.places().stream().allMatch(place -> place.rack() == 2 || place.rack() == -1));
  }

  @Test
  void aRackWithNoMachineIsRefused() {
    ClusterLayout shape = fleet(12, 3, List.of("a/0", "b/2"), 0, 0);
    assertEquals(
        "no host is in rack 1",
        assertThrows(IllegalArgumentException.class, shape::places).getMessage());
  }
}
