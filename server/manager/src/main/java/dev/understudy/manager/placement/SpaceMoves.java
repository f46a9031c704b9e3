package dev.understudy.manager.placement;

import dev.understudy.protocol.report.DiskUse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Plans copies off the nodes whose disks are getting full. Where all are, it evens out their fill,
 * so that none refuses writes while another has room.
 */
final class SpaceMoves {
  /** The receiver must end this far below the giver, or chance could move it back. */
  private static final double MARGIN = 0.02;

  private final Holdings holdings;
  private final Disks disks;
  private final HolderChoice choice;
  private final Plan plan;

  SpaceMoves(Holdings holdings, HolderChoice choice, Plan plan) {
    this.holdings = holdings;
    this.disks = holdings.disks;
    this.choice = choice;
    this.plan = plan;
  }

  /** The tight nodes give one replica each in turn, the fullest first. */
  void relieve() {
    List<Holder> up = holdings.nodes().stream().filter(Holder::isUp).toList();
    double least = up.stream().mapToDouble(node -> disks.fill(node, 0)).min().orElse(0);
    double tight = Math.max(Disks.TIGHT, least + MARGIN);
    boolean anyRoomy = up.stream().anyMatch(node -> disks.fits(node, 0, Disks.ROOMY));
    Predicate<Holder> easy =
        node -> (anyRoomy ? disks.fillSoon(node, 0) : disks.fill(node, 0)) <= tight;
    List<Holder> givers = new ArrayList<>(up);
    givers.removeIf(easy);
    givers.sort(Comparator.comparingDouble(node -> -disks.fill(node, 0)));
    while (!givers.isEmpty()) {
      givers.removeIf(node -> easy.test(node) || !giveOne(node));
    }
  }

  private boolean giveOne(Holder from) {
    for (DiskUse.Size large : from.disk == null ? List.<DiskUse.Size>of() : from.disk.largest()) {
      if (holdings.isHeldBy(large.partition(), from) && give(large.partition(), from)) {
        // The index counts it as a usual one, so the next must wait for a report.
        return false;
      }
    }
    for (Copyset copyset : List.copyOf(from.copysets)) {
      int partition = plan.isOpen() ? plan.firstMovable(copyset, any -> true) : Holdings.END;
      if (partition != Holdings.END && give(partition, from)) {
        return true;
      }
    }
    return false;
  }

  private boolean give(int partition, Holder from) {
    Copyset copyset = holdings.copyset(partition);
    if (!plan.isOpen() || !plan.isHealthy(copyset) || !plan.mayMove(partition)) {
      return false;
    }
    long bytes = disks.bytesOf(partition, copyset.holders);
    double most = Math.max(Disks.ROOMY, Math.min(Disks.FULL, disks.fill(from, -bytes) - MARGIN));
    // Merges swell and shrink equal disks in turn, so a receiver is judged by its peak.
    Predicate<Holder> allowed =
        node ->
            !copyset.holders.contains(node)
                && disks.fits(node, bytes + node.shrunkBytes, most)
                && plan.takes(node);
    List<Holder> staying = copyset.without(from);
    Holder to = choice.choose(staying, from.mostCrowdingInItsPlace(staying), bytes, allowed);
    if (to != null) {
      plan.copy(partition, from, to);
    }
    return to != null;
  }
}
