package dev.understudy.manager.placement;

import dev.understudy.protocol.NodeIds;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Plans the relief of hot nodes: by handovers, and where all of a busy partition's members are
 * busy, by first giving it an idle one.
 */
final class LoadMoves {
  /** A partition is handed over only if it is this share of its node's load. */
  static final double HANDOVER_SHARE = 0.03;

  /** A copy costs far more. */
  private static final double COPY_SHARE = 0.1;

  /** The receiver must end this far below where the giver began, or chance could move it back. */
  private static final double MARGIN = 0.1;

  private final Holdings holdings;
  private final HolderChoice choice;

  /** The receivers of copies that were made for load and have not ended, by partition. */
  private final Map<Integer, Holder> receivers = new TreeMap<>();

  LoadMoves(Holdings holdings, HolderChoice choice) {
    this.holdings = holdings;
    this.choice = choice;
  }

  void relieve(Plan plan, Heat heat) {
    receivers.keySet().removeIf(plan::mayMove);
    List<Holder> hot =
        holdings.nodes().stream()
            .filter(node -> node.hot && node.isUp())
            .sorted(Comparator.comparingDouble(node -> -node.load))
            .toList();
    for (Holder node : hot) {
      List<Integer> busiest = holdings.busiestLedBy(node);
      double before = node.load;
      for (int partition : busiest) {
        if (node.load > heat.warm() && isWorthMoving(partition, HANDOVER_SHARE, plan)) {
          handOver(partition, node, plan);
        }
      }
      // One copy at a time, since the load that it is meant to take stays until it has ended.
      if (node.load == before
          && node.load > heat.hot()
          && busiest.stream().noneMatch(receivers::containsKey)) {
        copyOne(busiest, node, plan);
      }
    }
  }

  private boolean isWorthMoving(int partition, double share, Plan plan) {
    int primary = holdings.primary(partition);
    return primary != NodeIds.NONE
        && holdings.load(partition) >= share * holdings.node(primary).load
        && plan.isOpen()
        && plan.isHealthy(holdings.copyset(partition))
        && plan.mayMove(partition);
  }

  private boolean couldTake(Holder to, int partition, Holder from) {
    return to.isUp()
        && to.takesPrimaries()
        && to.load + holdings.load(partition) <= (1 - MARGIN) * from.load;
  }

  private void handOver(int partition, Holder from, Plan plan) {
    holdings.copyset(partition).holders.stream()
        .filter(to -> couldTake(to, partition, from))
        .min(Comparator.comparingDouble(to -> to.load))
        .ifPresent(to -> plan.handOver(partition, to));
  }

  /** A backup makes way, so the primary stays until it can hand over to the newcomer. */
  private void copyOne(List<Integer> busiest, Holder from, Plan plan) {
    for (int partition : busiest) {
      if (!isWorthMoving(partition, COPY_SHARE, plan)) {
        continue;
      }
      List<Holder> backups = holdings.copyset(partition).without(from);
      List<Holder> leavers =
          backups.isEmpty()
              ? List.of(from)
              : backups.stream().sorted(Comparator.comparingDouble(node -> -node.load)).toList();
      for (Holder leaver : leavers) {
        Holder to = replacement(partition, leaver, from);
        if (to != null) {
          receivers.put(partition, to);
          plan.copy(partition, leaver, to);
          return;
        }
      }
    }
  }

  private @Nullable Holder replacement(int partition, Holder leaver, Holder from) {
    Copyset copyset = holdings.copyset(partition);
    List<Holder> staying = copyset.without(leaver);
    long bytes = holdings.disks.bytesOf(partition, staying);
    return choice.choose(
        staying,
        leaver.mostCrowdingInItsPlace(staying),
        bytes,
        to ->
            couldTake(to, partition, from)
                && holdings.disks.fits(to, bytes, Disks.ROOMY)
                && !copyset.holders.contains(to)
                && !receivers.containsValue(to));
  }
}
