package dev.understudy.manager.health;

import dev.understudy.protocol.Rack;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rack that recent cuts have in common. A failing switch may lose its flows one by one.
 * Judged pair by pair, such cuts would drop the healthy members of some partitions, and leave the
 * last one in the rack that is about to vanish.
 */
final class RackCuts {
  static final long MEMORY_NANOS = 3_000_000_000L;

  /** Fewer nodes than this are as likely to have troubles of their own. */
  private static final int LEAST_NODES = 3;

  private final Map<Rack, Trouble> byRack = new HashMap<>();

  /** When each of a rack's nodes, and each other rack, was last part of one of its cuts. */
  private static final class Trouble {
    final Rack rack;
    final Map<Integer, Long> nodes = new HashMap<>();
    final Map<Rack, Long> otherRacks = new HashMap<>();

    Trouble(Rack rack) {
      this.rack = rack;
    }

    /** Then the way to that zone is at fault, and not this rack. */
    boolean isWithOneFarZone() {
      List<Integer> zones = otherRacks.keySet().stream().map(Rack::zone).distinct().toList();
      return zones.size() == 1 && zones.get(0) != rack.zone();
    }
  }

  /** Notes that two live nodes cannot work together. */
  void note(NodeView one, NodeView other, long nowNanos) {
    if (!one.record.rack().equals(other.record.rack())) {
      noteEnd(one, other, nowNanos);
      noteEnd(other, one, nowNanos);
    }
  }

  /** The end whose rack has trouble with at least twice as many racks as the other's, if any. */
  @Nullable NodeView culprit(NodeView one, NodeView other, long nowNanos) {
    Trouble first = recent(one, nowNanos);
    Trouble second = recent(other, nowNanos);
    return outweighs(first, second) ? one : outweighs(second, first) ? other : null;
  }

  private static boolean outweighs(Trouble heavy, Trouble light) {
    return heavy.nodes.size() >= LEAST_NODES
        && !heavy.isWithOneFarZone()
        && heavy.otherRacks.size() >= 2 * Math.max(1, light.otherRacks.size());
  }

  private void noteEnd(NodeView end, NodeView far, long nowNanos) {
    Trouble trouble = troubleOf(end);
    trouble.nodes.put(end.node(), nowNanos);
    trouble.otherRacks.put(far.record.rack(), nowNanos);
  }

  private Trouble recent(NodeView view, long nowNanos) {
    Trouble trouble = troubleOf(view);
    trouble.nodes.values().removeIf(nanos -> nowNanos - nanos > MEMORY_NANOS);
    trouble.otherRacks.values().removeIf(nanos -> nowNanos - nanos > MEMORY_NANOS);
    return trouble;
  }

  private Trouble troubleOf(NodeView view) {
    return byRack.computeIfAbsent(view.record.rack(), Trouble::new);
  }
}
