package dev.understudy.manager.health;

import dev.understudy.manager.state.Health;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.operations.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Gives up the rest of a rack when most of it has just gone silent. While a failure spreads, a
 * client can lose a primary long before its backups do, and would wait through both time-outs.
 */
final class RackLosses {
  /** Fewer nodes than this say little about a rack. */
  private static final int LEAST_LOST = 6;

  private final Fleet fleet;
  private final Map<Rack, Map<Integer, Long>> lostNanosByRack = new HashMap<>();
  private final Set<Rack> changedRacks = new TreeSet<>();

  RackLosses(Fleet fleet) {
    this.fleet = fleet;
  }

  /** Notes a verdict that the rack's network or power would explain. */
  void onLost(NodeView view) {
    Rack rack = view.record.rack();
    lostNanosByRack
        .computeIfAbsent(rack, unused -> new HashMap<>())
        .put(view.node(), fleet.agenda.now());
    changedRacks.add(rack);
  }

  /** Takes a node's roles because of its rack, although it may still answer. */
  void blame(NodeView view, String trouble) {
    String reason = "is in " + view.record.rack() + ", which " + trouble;
    fleet.judge(view, Health.DOWN, Event.Kind.NODE_STALLED, reason);
    // Its peers stop complaining once it has no roles, which does not mean that it is well.
    view.heldDownUntilNanos = fleet.agenda.now() + RackCuts.MEMORY_NANOS;
  }

  /** Looks at the racks that have lost a node since the last call. */
  void weigh() {
    for (Rack rack : changedRacks) {
      Map<Integer, Long> lost = lostNanosByRack.getOrDefault(rack, new HashMap<>());
      lost.values().removeIf(nanos -> fleet.agenda.now() - nanos > RackCuts.MEMORY_NANOS);
      if (lost.size() >= LEAST_LOST) {
        giveUpRest(rack, lost.size());
      }
    }
    changedRacks.clear();
  }

  private void giveUpRest(Rack rack, int lost) {
    List<NodeView> nodes =
        fleet.views().stream().filter(view -> view.record.rack().equals(rack)).toList();
    if (3 * lost < 2 * nodes.size()) {
      return;
    }
    for (NodeView view : nodes) {
      if (view.health() == Health.UP && isDispensable(view)) {
        fleet.agenda.reached("manager: the rest of a rack is given up");
        blame(view, "has mostly gone silent");
      }
    }
  }

  /** A guess must never cost a partition its second live member. */
  private boolean isDispensable(NodeView view) {
    for (int partition : view.entry.partitions()) {
      int others = 0;
      for (Member member : fleet.state.config(partition).members()) {
        NodeView other = fleet.view(member.node());
        others += other != view && other.health().isAlive() && other.life().equals(member) ? 1 : 0;
      }
      if (others < 2) {
        return false;
      }
    }
    return true;
  }
}
