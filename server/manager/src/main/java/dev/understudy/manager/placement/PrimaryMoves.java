package dev.understudy.manager.placement;

import dev.understudy.manager.placement.Placement.Use;
import dev.understudy.protocol.NodeIds;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Plans handovers: off draining nodes, and towards even counts. */
final class PrimaryMoves {
  /**
   * One plan gives a node one primary, and one more for this many that it leads. A node that leads
   * few has just started, and its cold code would keep the writers of a large batch waiting.
   */
  private static final int LED_FOR_EACH_NEW = 16;

  /** A copyset may have thousands of partitions, and a failover may be waiting for the loop. */
  private static final int ENOUGH_ALIKE = 64;

  private final Map<Integer, Integer> taken = new HashMap<>();
  private final Holdings holdings;
  private final Plan plan;
  private final Band band;
  private final Heat heat;

  /** How good a handover would be. Only a positive score is worth making. */
  @FunctionalInterface
  private interface Score {
    double of(Holder from, Holder to, double load);
  }

  PrimaryMoves(Holdings holdings, Plan plan, Heat heat) {
    this.holdings = holdings;
    this.plan = plan;
    List<Holder> up = holdings.nodes().stream().filter(Holder::isUp).toList();
    band = Band.around(up.stream().mapToInt(node -> node.primaries).average().orElse(0));
    this.heat = heat;
  }

  void drain() {
    repeat(
        node -> node.use == Use.DRAINING && node.primaries > 0,
        true,
        (from, to, load) -> 1.0 / (1 + to.primaries));
  }

  void balance() {
    repeat(
        node -> node.isUp() && node.takesPrimaries() && node.primaries < band.low(),
        false,
        this::evensCounts);
    repeat(node -> node.isUp() && node.primaries > band.high(), true, this::evensCounts);
  }

  /** Never makes a node hot, or the two kinds of balance would undo each other. */
  private double evensCounts(Holder from, Holder to, double load) {
    double after = to.load + load;
    boolean heats = after > heat.warm() && load >= LoadMoves.HANDOVER_SHARE * after / 2;
    boolean full =
        !to.takesPrimaries() || taken.getOrDefault(to.id, 0) > to.primaries / LED_FOR_EACH_NEW;
    return heats || full ? 0 : (from.primaries - to.primaries - 1) * (1 + 1.0 / (2.0 + load));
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
      int alike = 0;
      for (int partition = copyset.first;
          partition != Holdings.END && alike < ENOUGH_ALIKE;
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
          } else if (value > 0 && value <= bestScore) {
            alike++;
          }
        }
      }
    }
    if (bestTo != null) {
      plan.handOver(bestPartition, bestTo);
      taken.merge(bestTo.id, 1, Integer::sum);
    }
    return bestTo != null;
  }
}
