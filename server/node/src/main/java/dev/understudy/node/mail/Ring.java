package dev.understudy.node.mail;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds short paths through any number of nodes, such that each node sends to only a few others.
 * Those of rank {@code r} are the ranks from {@code r * degree} on, as in a de Bruijn graph, so
 * each hop multiplies the nodes in reach by the degree.
 */
final class Ring {
  private final int[] nodes;
  private final int degree;

  /** The nodes are ascending. One that is missing takes the place of the next. */
  Ring(int[] nodes, int degree) {
    this.nodes = nodes;
    this.degree = degree;
  }

  boolean isEmpty() {
    return nodes.length == 0;
  }

  /** The nodes between those two on the shortest path. */
  List<Integer> between(int from, int to) {
    int size = nodes.length;
    if (size <= degree) {
      return List.of();
    }
    long rank = rankOf(from);
    for (long reach = degree; ; reach *= degree) {
      long rest = Math.floorMod(rankOf(to) - rank * (reach % size), size);
      if (rest < reach) {
        List<Integer> hops = new ArrayList<>();
        for (long digit = reach / degree; digit > 1; digit /= degree) {
          rank = (rank * degree + rest / digit % degree) % size;
          hops.add(nodes[(int) rank]);
        }
        return hops;
      }
    }
  }

  /** One of those that a node sends to. Any number that is not negative chooses one. */
  int neighbourOf(int node, int choice) {
    return nodes[(int) ((rankOf(node) * degree + choice % degree) % nodes.length)];
  }

  IntStream neighboursOf(int node) {
    return IntStream.range(0, Math.min(degree, nodes.length)).map(each -> neighbourOf(node, each));
  }

  private long rankOf(int node) {
    int at = Arrays.binarySearch(nodes, node);
    return (at < 0 ? -at - 1 : at) % nodes.length;
  }
}
