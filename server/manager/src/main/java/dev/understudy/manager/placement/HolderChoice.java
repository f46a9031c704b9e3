package dev.understudy.manager.placement;

import dev.understudy.protocol.NodeIds;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds a node to join some others. The emptiest node would be best for balance, but a new choice
 * for each partition would soon make everyone a peer of everyone. So a node that already holds
 * something with them is preferred, while it is at most half a copyset's worth fuller, and evening
 * out would not take the replica away again.
 */
final class HolderChoice {
  private static final int SAMPLED_RACKS = 8;
  private static final int SAMPLED_IN_RACK = 16;

  private static final double[] FILLS = {Disks.ROOMY, Disks.FULL};

  private final Holdings holdings;
  private final int copysetsPerNode;

  HolderChoice(Holdings holdings, int copysetsPerNode) {
    this.holdings = holdings;
    this.copysetsPerNode = copysetsPerNode;
  }

  /**
   * A node with room for that many bytes, and with the least {@link Crowding} beside those staying,
   * if that is within the limit. Among such, one that stays roomy comes first.
   */
  @Nullable Holder choose(
      List<Holder> staying, int mostCrowding, long bytes, Predicate<Holder> allowed) {
    for (int inZone = fewestInAZone(staying); inZone <= staying.size(); inZone++) {
      for (int inRack = 0;
          inRack <= inZone && Crowding.of(inZone, inRack) <= mostCrowding;
          inRack++) {
        for (double fill : FILLS) {
          Predicate<Holder> fits =
              node -> holdings.disks.fits(node, bytes, fill) && allowed.test(node);
          Holder chosen = chooseWithin(Crowding.of(inZone, inRack), staying, fits);
          if (chosen != null) {
            return chosen;
          }
        }
      }
    }
    return null;
  }

  /** Spares a search of every rack for a crowding that no zone offers. */
  private int fewestInAZone(List<Holder> staying) {
    return holdings.racks.zones().stream()
        .mapToInt(zone -> (int) staying.stream().filter(node -> node.rack.zone() == zone).count())
        .min()
        .orElse(0);
  }

  private @Nullable Holder chooseWithin(
      int mostCrowding, List<Holder> staying, Predicate<Holder> allowed) {
    Predicate<Holder> fits =
        node -> node.isUp() && node.crowding(staying) <= mostCrowding && allowed.test(node);
    Holder stranger = stranger(staying, mostCrowding, fits);
    if (stranger == null) {
      return null;
    }
    Holder familiar = familiar(staying, fits);
    boolean close =
        familiar != null
            && familiar.held
                < burden(stranger, staying) + (copysetWorth() + 1) / 2 * holdings.usualWeight()
            && (familiar.held <= stranger.held || familiar.held < holdings.evenBand().high());
    return close ? familiar : stranger;
  }

  /** The emptiest fitting node that already holds something with all of those staying. */
  @Nullable Holder familiar(List<Holder> staying, Predicate<Holder> fits) {
    Holder best = null;
    for (Copyset copyset : staying.isEmpty() ? List.<Copyset>of() : staying.get(0).copysets) {
      if (copyset.holders.containsAll(staying)) {
        for (Holder node : copyset.holders) {
          if ((best == null || node.held < best.held) && fits.test(node)) {
            best = node;
          }
        }
      }
    }
    return best;
  }

  /** The least burdened in a sample of the emptiest fitting nodes. */
  private @Nullable Holder stranger(
      List<Holder> staying, int mostCrowding, Predicate<Holder> fits) {
    Holder best = null;
    int racksSeen = 0;
    for (Holder first : holdings.racks.emptiest()) {
      if (best != null && (racksSeen >= SAMPLED_RACKS || first.held >= burden(best, staying))) {
        break;
      }
      if (Crowding.in(first.rack, staying) > mostCrowding) {
        continue;
      }
      racksSeen++;
      int seen = 0;
      for (Holder node : holdings.racks.around(first)) {
        if (best != null && (++seen > SAMPLED_IN_RACK || node.held >= burden(best, staying))) {
          break;
        }
        if ((best == null || burden(node, staying) < burden(best, staying)) && fits.test(node)) {
          best = node;
        }
      }
    }
    return best;
  }

  /**
   * A node's replicas, plus those likely to follow the copysets that it has joined beyond its
   * share. Without that, every repair under way would pick the same lagging node.
   */
  private long burden(Holder node, List<Holder> staying) {
    boolean otherLoop =
        !staying.isEmpty() && NodeIds.loop(node.id) != NodeIds.loop(staying.get(0).id);
    int extraCopysets =
        Math.max(0, node.copysets.size() - copysetsPerNode - 1) + (otherLoop ? 2 : 0);
    return node.held + extraCopysets * copysetWorth() / 2 * holdings.usualWeight();
  }

  private long copysetWorth() {
    if (copysetsPerNode == Layout.RANDOM) {
      return 0;
    }
    long total = (long) holdings.partitions() * holdings.replicas;
    return 1 + total / ((long) Math.max(1, holdings.racks.nodes()) * copysetsPerNode);
  }
}
