package dev.understudy.protocol.report;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a cluster is made of. Every node stores it, so that rebuilt managers know whom to wait for.
 *
 * @param plan as the managers encode it
 * @param schema the enabled schema, with the service's settings; empty if the node was never told
 * @param schemaVersion the version that enabled it
 * @param removals empty below the second feature level
 */
public record Charter(
    byte[] plan, List<Run> roster, byte[] schema, long schemaVersion, List<Removal> removals) {

  /** How many directories an operator has removed under a node's number. */
  public record Removal(int node, int disks) {}

  /** Nodes with consecutive ids. */
  public record Run(int first, int count) {}

  /** The nodes must be in ascending order. */
  public static List<Run> runsOf(Collection<Integer> nodes) {
    List<Run> runs = new ArrayList<>();
    for (int node : nodes) {
      Run last = runs.isEmpty() ? null : runs.get(runs.size() - 1);
      if (last != null && last.first + last.count == node) {
        runs.set(runs.size() - 1, new Run(last.first, last.count + 1));
      } else {
        runs.add(new Run(node, 1));
      }
    }
    return List.copyOf(runs);
  }

  public IntStream nodes() {
    return roster.stream().flatMapToInt(run -> IntStream.range(run.first, run.first + run.count));
  }

  public boolean lists(int node) {
    return roster.stream().anyMatch(run -> node >= run.first && node - run.first < run.count);
  }

  @Override
  public String toString() {
    return "Charter" + roster;
  }
}
