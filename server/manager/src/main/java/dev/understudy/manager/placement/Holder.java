package dev.understudy.manager.placement;

import dev.understudy.manager.placement.Placement.Use;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.report.DiskUse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
  Rack rack = Rack.of(0);
  Use use = Use.DOWN;
  int replicas;
  int primaries;

  /** Requests a second. A handover takes its partition's along, ahead of the reports. */
  double load;

  /** Whether its load has been high for long enough to act on. */
  boolean hot;

  /** Whether it has no time for more primaries, however few it leads. */
  boolean full;

  /** The most replicas and primaries together that it is given while others could take them. */
  int mostRoles = Integer.MAX_VALUE;

  /** As how many more primaries its being busy counts, when a successor is chosen. */
  int handicap;

  /** From its last report, if that told its space. */
  @Nullable DiskUse disk;

  int sortedReplicas;
  boolean unsorted;

  Holder(int id) {
    this.id = id;
  }

  boolean isUp() {
    return use == Use.UP;
  }

  boolean isRationed() {
    return mostRoles != Integer.MAX_VALUE;
  }

  boolean hasItsRation() {
    return replicas + primaries >= mostRoles;
  }

  boolean takesPrimaries() {
    return !full && !hasItsRation();
  }

  /** See {@link Crowding}. */
  int crowding(List<Holder> others) {
    for (Holder other : others) {
      if (NodeIds.machine(other.id) == NodeIds.machine(id)) {
        return Crowding.SAME_MACHINE;
      }
    }
    return Crowding.in(rack, others);
  }

  /** The most crowding that a node may have if it takes this one's place beside those staying. */
  int mostCrowdingInItsPlace(List<Holder> staying) {
    return Math.min(crowding(staying), Crowding.ANY);
  }

  /** Breaks ties without favouring low numbers. The multiplier is odd, so no two collide. */
  private int scrambledId() {
    return id * 0x9E3779B1;
  }
}
