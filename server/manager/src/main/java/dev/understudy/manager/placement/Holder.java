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
  /** By what it held at the last sorting, which lets many changes share one re-sort. */
  static final Comparator<Holder> EMPTIEST_FIRST =
      Comparator.<Holder>comparingInt(holder -> holder.sortedHeld)
          .thenComparingInt(holder -> holder.scrambledId());

  static final Comparator<Holder> FITTEST_TO_LEAD_FIRST =
      Comparator.<Holder>comparingInt(holder -> holder.isUp() ? 0 : 1)
          .thenComparingDouble(Holder::growthWithOneMore)
          .thenComparingInt(holder -> holder.primaries);

  final int id;
  final List<Copyset> copysets = new ArrayList<>();
  Rack rack = Rack.of(0);
  Use use = Use.DOWN;
  int replicas;
  int primaries;

  /** The weight of its replicas, which dividing or merging them leaves as it is. */
  int held;

  /** How many it led a moment ago, up to an even share. */
  int carried;

  /** Whether it leads so few because it could not carry more. Another could take one more. */
  boolean hasShed;

  /** What the calls that it leads take, in microseconds a second. */
  double load;

  /** Whether its load has been high for long enough to act on. */
  boolean hot;

  /** From its last report, if that told its space. */
  @Nullable DiskUse disk;

  /** How much more its replicas have lately taken, and will again before the next merge. */
  long shrunkBytes;

  int sortedHeld;
  boolean unsorted;

  Holder(int id) {
    this.id = id;
  }

  boolean isUp() {
    return use == Use.UP;
  }

  /**
   * A node leads few only while it is cold, slow or hot. So successors share a failed node's
   * primaries in proportion to what each has shown that it can carry.
   */
  private double growthWithOneMore() {
    return (primaries - carried + 1.0) / (hasShed ? carried : carried + 1);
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
