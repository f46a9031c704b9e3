package dev.understudy.manager.placement;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/** Prints what the copyset count costs and buys in a fleet of 4,000 nodes. Run it by hand. */
final class PlacementTradeOff {
  private static final int NODES = 4000;
  private static final int RACKS = 80;
  private static final int TRIALS = 20_000;

  private PlacementTradeOff() {}

  public static void main(String[] args) {
    System.out.println(
        "copysets | peers | most primaries after a rack loss | loss chance | peers after rebuild | after 10 rebuilds | replicas then");
    for (int copysets : new int[] {2, 4, 8, 16, 32, Layout.RANDOM}) {
      ModelFleet fleet = new ModelFleet(ModelFleet.sites(NODES, RACKS, 1), 300_000, 3, copysets);
      System.out.printf("%d | %s", copysets, text(fleet.peers()));
      double lossChance = lossChance(fleet, 40);
      for (int rack = 0; rack < 10; rack++) {
        int lost = rack;
        List<Integer> hit = fleet.fail(node -> node % RACKS == lost);
        int most = fleet.primaries().getMax();
        fleet.repair(hit);
        if (rack == 0) {
          System.out.printf(
              " | +%.0f%% | %.1f%% | %s", most / 0.75 - 100, lossChance * 100, text(fleet.peers()));
        }
      }
      System.out.printf(" | %s | %s%n", text(fleet.peers()), text(fleet.replicas()));
    }
    grow(12, 18, 6, 900);
    grow(400, 401, 8, 30_000);
    grow(400, 600, 8, 30_000);
    long start = System.nanoTime();
    List<Site> sites = ModelFleet.sites(40_000, 800, 1);
    Layout.of(sites, 3_000_000, 3, Layout.DEFAULT_COPYSETS);
    long laidOut = System.nanoTime();
    ModelFleet fleet = new ModelFleet(sites, 3_000_000, 3, Layout.DEFAULT_COPYSETS);
    long indexed = System.nanoTime();
    List<Integer> hit = fleet.fail(node -> node % 800 == 0);
    long failed = System.nanoTime();
    fleet.repair(hit);
    System.out.printf(
        "40,000 nodes: layout %.1f s, layout and index %.1f s, %d replacements %.2f s%n",
        (laidOut - start) / 1e9,
        (indexed - laidOut) / 1e9,
        hit.size(),
        (System.nanoTime() - failed) / 1e9);
  }

  private static void grow(int from, int to, int racks, int partitions) {
    ModelFleet fleet =
        new ModelFleet(ModelFleet.sites(from, racks, 1), partitions, 3, Layout.DEFAULT_COPYSETS);
    IntStream.range(from, to).forEach(node -> fleet.add(node, node % racks));
    fleet.settle();
    System.out.printf(
        "%d to %d nodes: %.1f%% copied, replicas %s, peers %s%n",
        from,
        to,
        fleet.copies * 100.0 / (3 * partitions),
        text(fleet.replicas()),
        text(fleet.peers()));
  }

  /** The chance that so many random dead nodes include every copy of some partition. */
  private static double lossChance(ModelFleet fleet, int dead) {
    Map<Integer, Set<List<Integer>>> byLowest = new HashMap<>();
    for (int[] members : fleet.members) {
      List<Integer> sorted = Arrays.stream(members).sorted().boxed().toList();
      byLowest.computeIfAbsent(sorted.get(0), node -> new HashSet<>()).add(sorted);
    }
    Random random = new Random(1);
    int losses = 0;
    for (int trial = 0; trial < TRIALS; trial++) {
      Set<Integer> nodes =
          new HashSet<>(random.ints(0, NODES).distinct().limit(dead).boxed().toList());
      losses +=
          nodes.stream()
                  .flatMap(node -> byLowest.getOrDefault(node, Set.of()).stream())
                  .anyMatch(nodes::containsAll)
              ? 1
              : 0;
    }
    return (double) losses / TRIALS;
  }

  private static String text(IntSummaryStatistics counts) {
    return "%.1f (%d-%d)".formatted(counts.getAverage(), counts.getMin(), counts.getMax());
  }
}
