package dev.understudy.manager.placement;

import dev.understudy.protocol.Rack;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The nodes that are up, by rack and by how much they hold. */
final class Racks {
  private final Map<Rack, TreeSet<Holder>> byRack = new TreeMap<>();
  private final Map<Integer, Integer> nodesByZone = new TreeMap<>();
  private final TreeSet<Holder> emptiestOfEach = new TreeSet<>(Holder.EMPTIEST_FIRST);
  private final TreeSet<Holder> fullestOfEach = new TreeSet<>(Holder.EMPTIEST_FIRST.reversed());
  private final List<Holder> unsorted = new ArrayList<>();
  private int nodes;

  /** Does nothing for a node that is not up. */
  void add(Holder node) {
    if (node.isUp()) {
      node.sortedHeld = node.held;
      edit(node.rack, rack -> rack.add(node));
      nodes++;
      nodesByZone.merge(node.rack.zone(), 1, Integer::sum);
    }
  }

  void remove(Holder node) {
    if (node.isUp()) {
      edit(node.rack, rack -> rack.remove(node));
      nodes--;
      nodesByZone.compute(
          node.rack.zone(), (zone, count) -> count == null || count == 1 ? null : count - 1);
    }
  }

  void changed(Holder node) {
    if (!node.unsorted) {
      node.unsorted = true;
      unsorted.add(node);
    }
  }

  int count() {
    return byRack.size();
  }

  Set<Integer> zones() {
    return nodesByZone.keySet();
  }

  int nodes() {
    return nodes;
  }

  /** Each rack's emptiest node, emptiest first. Valid until the next change. */
  Collection<Holder> emptiest() {
    sort();
    return emptiestOfEach;
  }

  /** Each rack's fullest node, fullest first. Valid until the next change. */
  Collection<Holder> fullest() {
    sort();
    return fullestOfEach;
  }

  /** The nodes in the rack of one that is up, emptiest first. */
  TreeSet<Holder> around(Holder node) {
    return Objects.requireNonNull(byRack.get(node.rack));
  }

  private void sort() {
    for (Holder node : unsorted) {
      node.unsorted = false;
      if (node.sortedHeld != node.held) {
        remove(node);
        add(node);
      }
    }
    unsorted.clear();
  }

  private void edit(Rack place, Consumer<TreeSet<Holder>> change) {
    TreeSet<Holder> rack =
        byRack.computeIfAbsent(place, key -> new TreeSet<>(Holder.EMPTIEST_FIRST));
    if (!rack.isEmpty()) {
      emptiestOfEach.remove(rack.first());
      fullestOfEach.remove(rack.last());
    }
    change.accept(rack);
    if (rack.isEmpty()) {
      byRack.remove(place);
    } else {
      emptiestOfEach.add(rack.first());
      fullestOfEach.add(rack.last());
    }
  }
}
