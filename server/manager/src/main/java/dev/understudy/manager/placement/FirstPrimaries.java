package dev.understudy.manager.placement;

import dev.understudy.protocol.NodeIds;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Evens out the primaries of a {@link Layout} that needs corrections. Its choices are part of the
 * managers' stored format.
 */
final class FirstPrimaries {
  /** One plan gives a node one primary, and one more for this many that it leads. */
  private static final int LED_FOR_EACH_NEW = 16;

  /** A copyset may have thousands of partitions. */
  private static final int ENOUGH_ALIKE = 64;

  private final Map<Integer, Integer> taken = new HashMap<>();
  private final Holdings holdings;
  private final Plan plan;
  private final Band band;

  FirstPrimaries(Holdings holdings, Plan plan) {
    this.holdings = holdings;
    this.plan = plan;
    List<Holder> up = holdings.nodes().stream().filter(Holder::isUp).toList();
    band = Band.around(up.stream().mapToInt(node -> node.primaries).average().orElse(0), 1);
  }

  void balance() {
    repeat(node -> node.isUp() && node.primaries < band.low(), false);
    repeat(node -> node.isUp() && node.primaries > band.high(), true);
  }

  /** Only a handover with a positive score is worth making. */
  private int score(Holder from, Holder to) {
    boolean full = taken.getOrDefault(to.id, 0) > to.primaries / LED_FOR_EACH_NEW;
    return full ? 0 : from.primaries - to.primaries - 1;
  }

  /** Gives each node in need one handover in turn, until none helps. */
  private void repeat(Predicate<Holder> inNeed, boolean giving) {
    ArrayDeque<Holder> waiting =
        new ArrayDeque<>(holdings.nodes().stream().filter(inNeed).toList());
    while (plan.isOpen() && !waiting.isEmpty()) {
      Holder node = waiting.remove();
      if (inNeed.test(node) && handOverBest(node, giving)) {
        waiting.add(node);
      }
    }
  }

  private boolean handOverBest(Holder node, boolean giving) {
    int bestScore = 0;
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
          int value = to.isUp() && to.id != primary ? score(from, to) : 0;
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
