package dev.understudy.node.mail;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RingTest {
  @ParameterizedTest
  @CsvSource({"64, 64, 1", "65, 64, 2", "700, 64, 2", "3, 2, 2", "100, 4, 4", "512, 8, 3"})
  void everyPathIsShortAndNoNodeHasMoreNeighboursThanTheDegree(int size, int degree, int mostHops) {
    int[] nodes = IntStream.range(0, size).map(rank -> 3 * rank).toArray();
    Ring ring = new Ring(nodes, degree);
    Map<Integer, Set<Integer>> sendsTo = new HashMap<>();
    Map<Integer, Set<Integer>> hearsFrom = new HashMap<>();
    for (int from : nodes) {
      for (int to : nodes) {
        List<Integer> hops = new ArrayList<>(ring.between(from, to));
        hops.add(to);
        assertTrue(hops.size() <= mostHops, from + " to " + hops);
        int at = from;
        for (int hop : hops) {
          sendsTo.computeIfAbsent(at, unused -> new HashSet<>()).add(hop);
          hearsFrom.computeIfAbsent(hop, unused -> new HashSet<>()).add(at);
          at = hop;
        }
      }
    }
    for (Map<Integer, Set<Integer>> links : List.of(sendsTo, hearsFrom)) {
      links.values().forEach(others -> assertTrue(others.size() <= degree, others.toString()));
    }
  }
}
