package dev.understudy.manager.placement;

import dev.understudy.manager.placement.Placement.Use;
import dev.understudy.protocol.NodeIds;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Plans copies: off draining nodes, out of shared zones and racks, and from full nodes to empty
 * ones.
 */
final class ReplicaMoves {
  /** How many of a rack's fullest nodes are tried as donors. */
  private static final int DONORS_PER_RACK = 4;

  private final Holdings holdings;
  private final HolderChoice choice;
  private final Plan plan;

  /** A partition with more load is not moved for the sake of counts. */
  private final double heavyLoad;

  ReplicaMoves(Holdings holdings, HolderChoice choice, Plan plan, double heavyLoad) {
    this.holdings = holdings;
    this.choice = choice;
    this.plan = plan;
    this.heavyLoad = heavyLoad;
  }

  void drain() {
    List<Holder> draining =
        holdings.nodes().stream().filter(node -> node.use == Use.DRAINING).toList();
    // One partition from each copyset in turn, so that the copies have many senders and receivers.
    for (boolean moved = true; moved; ) {
      moved = false;
      for (Holder node : draining) {
        for (Copyset copyset : List.copyOf(node.copysets)) {
          moved |= replace(copyset, node, Crowding.ANY);
        }
      }
    }
  }

  void spread() {
    for (Copyset copyset : holdings.needlesslyCrowded()) {
      ToIntFunction<Holder> crowding = node -> node.mostCrowdingInItsPlace(copyset.without(node));
      Holder leaver =
          Collections.max(
              copyset.holders,
              Comparator.comparingInt(crowding).thenComparingInt(node -> node.held));
      boolean moved = true;
      while (moved) {
        moved = replace(copyset, leaver, crowding.applyAsInt(leaver) - 1);
      }
    }
  }

  void balance() {
    if (holdings.racks.nodes() == 0) {
      return;
    }
    Set<Holder> stuck = new LinkedHashSet<>();
    Band band = bandOfReceivers(stuck);
    for (boolean found = true; found && plan.isOpen(); ) {
      Holder empty =
          first(holdings.racks.emptiest(), node -> node.held < band.low() && !stuck.contains(node));
      Holder full =
          first(holdings.racks.fullest(), node -> node.held > band.high() && !stuck.contains(node));
      if (empty != null) {
        if (!fillFromFamiliar(empty, band) && !fillFromFullest(empty, band)) {
          stuck.add(empty);
        }
      } else if (full != null && !relieve(full, band)) {
        stuck.add(full);
      }
      found = empty != null || full != null;
    }
  }

  /**
   * Leaves out, and adds to the set, the nodes that hold little and can be given no more: those
   * with small disks, and those that have just come back and are still owed their replicas.
   */
  private Band bandOfReceivers(Set<Holder> leftOut) {
    long total =
        holdings.nodes().stream()
            .filter(node -> node.use != Use.DOWN)
            .mapToLong(node -> node.held)
            .sum();
    while (true) {
      Band band = holdings.band(total, holdings.racks.nodes() - leftOut.size());
      int before = leftOut.size();
      for (Holder node : holdings.nodes()) {
        if (node.isUp()
            && node.held < band.low()
            && leftOut.size() + 1 < holdings.racks.nodes()
            && !takes(node)
            && leftOut.add(node)) {
          total -= node.held;
        }
      }
      if (leftOut.size() == before) {
        return band;
      }
    }
  }

  private boolean takes(Holder node) {
    return holdings.disks.fits(node, holdings.disks.usualBytes(), Disks.ROOMY) && plan.takes(node);
  }

  private static @Nullable Holder first(Collection<Holder> nodes, Predicate<Holder> wanted) {
    return nodes.stream().filter(wanted).findFirst().orElse(null);
  }

  private boolean replace(Copyset copyset, Holder leaver, int mostCrowding) {
    if (!plan.isOpen() || !plan.isHealthy(copyset)) {
      return false;
    }
    Holder to =
        choice.choose(
            copyset.without(leaver),
            mostCrowding,
            holdings.disks.usualBytes(),
            node -> !copyset.holders.contains(node));
    return to != null && plan.copy(copyset, leaver, to, any -> true, Disks.FULL);
  }

  /** Takes a partition that then joins a copyset which the receiver is already in. */
  private boolean fillFromFamiliar(Holder to, Band band) {
    int fullest = holdings.racks.fullest().iterator().next().held;
    int step = holdings.usualWeight();
    // A donor goes below the mean only when no other is far above it, or it would need a refill.
    int floor = fullest > band.high() ? step * (int) Math.ceil(band.mean() / step) : band.low();
    for (Copyset own : to.copysets) {
      List<Holder> others = own.without(to);
      for (Copyset source : others.isEmpty() ? List.<Copyset>of() : others.get(0).copysets) {
        if (source.holders.size() == own.holders.size() && source.holders.containsAll(others)) {
          Holder from = first(source.holders, node -> !others.contains(node));
          if (from != null && from.held > floor && tryCopy(source, from, to)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private boolean fillFromFullest(Holder to, Band band) {
    for (Holder fullest : holdings.racks.fullest()) {
      for (Holder from :
          holdings.racks.around(fullest).descendingSet().stream().limit(DONORS_PER_RACK).toList()) {
        if (isFuller(from, to) && (from.held > band.low() || sharePlace(from, to))) {
          for (Copyset source : fewestStrangersFirst(from, to)) {
            if (tryCopy(source, from, to)) {
              return true;
            }
          }
        }
      }
    }
    return false;
  }

  /** The nodes of a place that is too large to reach the mean are still even among themselves. */
  private boolean sharePlace(Holder one, Holder other) {
    return holdings.racks.zones().size() > 1
        ? one.rack.zone() == other.rack.zone()
        : one.rack.equals(other.rack);
  }

  /**
   * The donor's copysets: those of the receiver's loop first, then those that bring few new peers.
   */
  private static List<Copyset> fewestStrangersFirst(Holder from, Holder to) {
    Set<Holder> peers = new LinkedHashSet<>();
    to.copysets.forEach(copyset -> peers.addAll(copyset.holders));
    return from.copysets.stream()
        .sorted(
            Comparator.<Copyset>comparingLong(
                    copyset ->
                        copyset.without(from).stream()
                            .filter(node -> NodeIds.loop(node.id) != NodeIds.loop(to.id))
                            .count())
                .thenComparingLong(
                    copyset ->
                        copyset.without(from).stream()
                            .filter(node -> !peers.contains(node))
                            .count()))
        .toList();
  }

  private boolean relieve(Holder from, Band band) {
    Predicate<Holder> hasRoom =
        node -> node.isUp() && node.held < band.high() && isFuller(from, node) && takes(node);
    for (Copyset source : from.copysets) {
      Holder to =
          choice.familiar(
              source.without(from), hasRoom.and(node -> !source.holders.contains(node)));
      if (to != null && tryCopy(source, from, to)) {
        return true;
      }
    }
    for (Copyset source : from.copysets) {
      List<Holder> staying = source.without(from);
      Holder to =
          choice.choose(
              staying,
              from.mostCrowdingInItsPlace(staying),
              holdings.disks.usualBytes(),
              node -> isFuller(from, node) && takes(node));
      if (to != null && tryCopy(source, from, to)) {
        return true;
      }
    }
    return false;
  }

  /** Every move narrows a gap and adds no crowding, so balancing comes to an end. */
  private boolean tryCopy(Copyset source, Holder from, Holder to) {
    List<Holder> staying = source.without(from);
    IntPredicate narrows =
        each -> holdings.load(each) <= heavyLoad && holdings.weight(each) < from.held - to.held;
    return isFuller(from, to)
        && to.crowding(staying) <= from.mostCrowdingInItsPlace(staying)
        && plan.isHealthy(source)
        && plan.copy(source, from, to, narrows, Disks.ROOMY);
  }

  private boolean isFuller(Holder one, Holder other) {
    return one.held - other.held >= 2 * holdings.usualWeight();
  }
}
