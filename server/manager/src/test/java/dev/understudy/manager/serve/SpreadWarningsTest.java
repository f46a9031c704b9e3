package dev.understudy.manager.serve;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.protocol.Rack;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class SpreadWarningsTest {
  private static List<String> warnings(IntFunction<Rack> place, int... nodesInEach) {
    List<Rack> nodes = new ArrayList<>();
    for (int i = 0; i < nodesInEach.length; i++) {
      nodes.addAll(Collections.nCopies(nodesInEach[i], place.apply(i)));
    }
    return SpreadWarnings.of(nodes, List.of(0, 1, 2), 3);
  }

  @Test
  void aLoneNodeInAThirdRackHoldsEverything() {
    assertEquals(
        List.of(
            "the racks are uneven: a node in rack 2 holds 300% of an even share, to keep replicas apart"),
        warnings(Rack::of, 4, 4, 1));
  }

  @Test
  void aHugeZoneBurdensAllOthers() {
    assertEquals(
        List.of(
            "the zones are uneven: a node in zone 3 holds 200% of an even share, to keep replicas apart"),
        warnings(zone -> new Rack(zone, 0), 12, 2, 2, 2));
  }

  @Test
  void placesThatLeaveAChoiceNeedNoWord() {
    assertEquals(List.of(), warnings(Rack::of, 4, 4, 4, 1));
    assertEquals(List.of(), warnings(Rack::of, 2, 1, 1));
    assertEquals(List.of(), warnings(Rack::of, 4, 4));
    assertEquals(List.of(), warnings(Rack::of, 9));
  }
}
