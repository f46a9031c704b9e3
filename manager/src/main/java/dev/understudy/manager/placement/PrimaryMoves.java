package dev.understudy.manager.placement;

import dev.understudy.manager.placement.Placement.Use;
import dev.understudy.protocol.NodeIds;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;

/** Plans handovers: off draining nodes, off hot nodes, and towards even counts. */
final class PrimaryMoves {
  /** A node is hot above this multiple of the mean load. Skewed keys alone make it about 1.3. */
  private static final double HOT = 1.5;

  /** Below this many requests a second a node is nearly idle, whatever the others do. */
  private static final long IDLE_LOAD = 1000;

  /** A handover for load must take at least this share off the busier of the two nodes. */
  private static final double LEAST_GAIN = 0.1;

  private final Holdings holdings;
  private final Plan plan;
  private final Band band;
  private final double hotLoad;

  /** How good a handover would be. Only a positive score is worth making. */
  @FunctionalInterface
  private interface Score {
    double of(Holder from, Holder to, int load);
  }

  PrimaryMoves(Holdings holdings, Plan plan) {
    this.holdings = holdings;
    this.plan = plan;
    List<Holder> up = holdings.nodes().stream().filter(Holder::isUp).toList();
    band = Band.around(up.stream().mapToInt(node -> node.primaries).average().orElse(0));
    hotLoad =
        Math.max(IDLE_LOAD, HOT * up.stream().mapToLong(node -> node.load).average().orElse(0));
  }

  void drain() {
    repeat(
        node -> node.use == Use.DRAINING && node.primaries > 0,
        true,
        (from, to, load) -> 1.0 / (1 + to.primaries));
  }

  void balance() {
    repeat(
        node -> node.isUp() && node.load > hotLoad,
        true,
        (from, to, load) ->
            from.load * (1 - LEAST_GAIN) - Math.max(from.load - load, to.load + load));
    repeat(node -> node.isUp() && node.primaries < band.low(), false, this::evensCounts);
    repeat(node -> node.isUp() && node.primaries > band.high(), true, this::evensCounts);
  }

  /** Never makes a node hot, or the two kinds of balance would undo each other. */
  private double evensCounts(Holder from, Holder to, int load) {
    boolean heats = to.load + load > hotLoad && load >= LEAST_GAIN * (to.load + load) / 2;
    return heats ? 0 : (from.primaries - to.primaries - 1) * (1 + 1.0 / (2.0 + load));
  }

  /** Gives each node in need one handover in turn, until none helps. */
  private void repeat(Predicate<Holder> inNeed, boolean giving, Score score) {
    ArrayDeque<Holder> waiting =
        new ArrayDeque<>(holdings.nodes().stream().filter(inNeed).toList());
    while (plan.isOpen() && !waiting.isEmpty()) {
      Holder node = waiting.remove();
      if (inNeed.test(node) && handOverBest(node, giving, score)) {
        waiting.add(node);
      }
    }
  }

  private boolean handOverBest(Holder node, boolean giving, Score score) {
    double bestScore = 0;
    int bestPartition = Holdings.END;
    Holder bestTo = null;
    for (Copyset copyset : node.copysets) {
      if (!plan.isHealthy(copyset)) {
        continue;
      }
      for (int partition = copyset.first;
          partition != Holdings.END;
          partition = holdings.next(partition)) {
        int primary = holdings.primary(partition);
        if (primary == NodeIds.NONE || giving != (primary == node.id)) {
          continue;
        }
        Holder from = holdings.node(primary);
        for (Holder to : giving ? copyset.holders : List.of(node)) {
          double value =
              to.isUp() && to.id != primary ? score.of(from, to, holdings.load(partition)) : 0;
          if (value > bestScore && plan.mayMove(partition)) {
            bestScore = value;
            bestPartition = partition;
            bestTo = to;
          }
        }
      }
    }
    if (bestTo != null) {
      plan.handOver(bestPartition, bestTo);
    }
    return bestTo != null;
  }
}
