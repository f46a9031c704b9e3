package dev.understudy.manager.group;

import dev.understudy.protocol.report.Charter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A cluster's nodes, by charters of different ages. Only a known removal takes one off. */
final class Roster {
  /** By node, the most removals of its number that any charter knew which lists it. */
  private final Map<Integer, Integer> listedAfter = new TreeMap<>();

  private final Map<Integer, Integer> removals = new TreeMap<>();

  /** The removals of an outdated charter may have been counted anew since. */
  void add(Charter charter, boolean mayBeLatest) {
    Map<Integer, Integer> known = new TreeMap<>();
    charter.removals().forEach(each -> known.put(each.node(), each.disks()));
    charter
        .nodes()
        .forEach(node -> listedAfter.merge(node, known.getOrDefault(node, 0), Math::max));
    if (mayBeLatest) {
      known.forEach((node, disks) -> removals.merge(node, disks, Math::max));
    }
  }

  List<Integer> nodes() {
    return listedAfter.entrySet().stream()
        .filter(each -> each.getValue() >= removals.getOrDefault(each.getKey(), 0))
        .map(Map.Entry::getKey)
        .toList();
  }
}
