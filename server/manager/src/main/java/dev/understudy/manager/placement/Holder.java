package dev.understudy.manager.placement;

import dev.understudy.manager.placement.Placement.Use;
import dev.understudy.protocol.NodeIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A node, with what it holds and leads. */
final class Holder {
  /** By the replica count at the last sorting, which lets many changes share one re-sort. */
  static final Comparator<Holder> EMPTIEST_FIRST =
      Comparator.<Holder>comparingInt(holder -> holder.sortedReplicas)
          .thenComparingInt(holder -> holder.scrambledId());

  static final Comparator<Holder> FITTEST_TO_LEAD_FIRST =
      Comparator.<Holder>comparingInt(holder -> holder.isUp() ? 0 : 1)
          .thenComparingInt(holder -> holder.primaries + holder.handicap);

  final int id;
  final List<Copyset> copysets = new ArrayList<>();
  int rack;
  Use use = Use.DOWN;
  int replicas;
  int primaries;

  /** Requests a second. A handover takes its partition's along, ahead of the reports. */
  double load;

  /** Whether its load has been high for long enough to act on. */
  boolean hot;

  /** Whether it has no time for more primaries, however few it leads. */
  boolean full;

  /** As how many more primaries its being busy counts, when a successor is chosen. */
  int handicap;

  int sortedReplicas;
  boolean unsorted;

  Holder(int id) {
    this.id = id;
  }

  boolean isUp() {
    return use == Use.UP;
  }

  /** How many of the others are in this node's rack; the maximum if one is on its machine. */
  int crowding(List<Holder> others) {
    int count = 0;
    for (Holder other : others) {
      if (NodeIds.machine(other.id) == NodeIds.machine(id)) {
        return Integer.MAX_VALUE;
      }
      count += other.rack == rack ? 1 : 0;
    }
    return count;
  }

  /** Breaks ties without favouring low numbers. The multiplier is odd, so no two collide. */
  private int scrambledId() {
    return id * 0x9E3779B1;
  }
}
