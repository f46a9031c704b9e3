package dev.understudy.node.mail;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Finds ways of any length around cut links, breadth first. A sweep takes each node that has
 * answered in turn, and asks through it for those of its neighbours that have not.
 */
final class DetourSearch {
  /** However many partitions are sought, a node takes only one step in this time. */
  private static final long GAP_NANOS = 300_000_000;

  private final int self;
  private final PartitionLocations partitionLocations;
  private final Set<Integer> answered = new HashSet<>();
  private final Queue<Integer> waiting = new ArrayDeque<>();

  /** The nodes that lay between this one and another, when that last answered. */
  private final Map<Integer, List<Integer>> ways = new HashMap<>();

  private long nextStepNanos = Long.MIN_VALUE;

  /** Sends a probe. */
  interface Asker {
    void ask(int node, int through);
  }

  DetourSearch(int self, PartitionLocations partitionLocations) {
    this.partitionLocations = partitionLocations;
    this.self = self;
  }

  void step(long nowNanos, Asker asker) {
    if (nowNanos < nextStepNanos) {
      return;
    }
    nextStepNanos = nowNanos + GAP_NANOS;
    if (waiting.isEmpty()) {
      if (!answered.isEmpty()) {
        // The way may lead through a node that has joined.
        partitionLocations.doubtRing();
      }
      answered.clear();
      answered.add(self);
      waiting.add(self);
    }
    int through = waiting.remove();
    partitionLocations
        .ring()
        .neighboursOf(through)
        .filter(node -> !answered.contains(node))
        .forEach(node -> asker.ask(node, through));
  }

  void onAnswer(int node, int through) {
    if (answered.add(node)) {
      waiting.add(node);
      ways.put(node, hopsTo(through));
    }
  }

  /** The way to a node that has answered, with that node and without this one. */
  List<Integer> hopsTo(int node) {
    List<Integer> hops = new ArrayList<>(ways.getOrDefault(node, List.of()));
    if (node != self) {
      hops.add(node);
    }
    return hops;
  }

  /** Tries the way by which the node last answered, if that passed another. */
  void askAgain(int node, Asker asker) {
    List<Integer> way = ways.getOrDefault(node, List.of());
    if (!way.isEmpty()) {
      asker.ask(node, way.get(way.size() - 1));
    }
  }
}
