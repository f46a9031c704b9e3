package dev.understudy.node.mail;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.protocol.NodeIds;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecentNodesTest {
  @Test
  void aRoundHoldsOnlyTheNodesThatWereLastHeardOf() {
    RecentNodes nodes = new RecentNodes();
    for (int replacement = 1; replacement <= 1000; replacement++) {
      nodes.add(replacement);
      nodes.add(0);
    }

    List<Integer> round =
        Stream.iterate(nodes.after(NodeIds.NONE), node -> node != NodeIds.NONE, nodes::after)
            .toList();

    assertEquals(RecentNodes.MOST, round.size());
    assertEquals(List.of(0, 1002 - RecentNodes.MOST), round.subList(0, 2));
  }
}
