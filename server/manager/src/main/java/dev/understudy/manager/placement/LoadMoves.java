package dev.understudy.manager.placement;

import dev.understudy.protocol.NodeIds;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a costly partition an idle member, where all of its members are busy. Its primary then
 * hands it over unasked.
 */
final class LoadMoves {
  /** Skewed keys alone put the busiest node at about 1.3 times the mean. */
  private static final double HOT_FACTOR = 1.5;

  /** A partition is copied only if it is this share of its node's load. */
  private static final double COPY_SHARE = 0.1;

  /** At most one partition in this many can be heavy, which leaves enough to even out counts. */
  private static final double HEAVY_FACTOR = 4;

  private static final double LEAST_HEAVY_LOAD = 20_000;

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

  /** A busy node that stays above this load is relieved. */
  double hotLoad() {
    return HOT_FACTOR * upLoads().average().orElse(0);
  }

  double heavyLoad() {
    return Math.max(LEAST_HEAVY_LOAD, HEAVY_FACTOR * upLoads().sum() / holdings.partitions());
  }

  private DoubleStream upLoads() {
    return holdings.nodes().stream().filter(Holder::isUp).mapToDouble(node -> node.load);
  }

  void relieve(Plan plan) {
    receivers.keySet().removeIf(plan::mayMove);
    List<Holder> hot =
        holdings.nodes().stream()
            .filter(node -> node.hot && node.isUp())
            .sorted(Comparator.comparingDouble(node -> -node.load))
            .toList();
    for (Holder node : hot) {
      List<Integer> busiest = holdings.busiestLedBy(node);
      // One copy at a time, since the load that it is meant to take stays until it has ended.
      if (busiest.stream()
          .noneMatch(each -> receivers.containsKey(each) || hasAnIdleMember(each, node))) {
        copyOne(busiest, node, plan);
      }
    }
  }

  private boolean hasAnIdleMember(int partition, Holder from) {
    return holdings.load(partition) >= COPY_SHARE * from.load
        && holdings.copyset(partition).holders.stream()
            .anyMatch(to -> couldTake(to, partition, from));
  }

  private boolean isWorthMoving(int partition, Plan plan) {
    int primary = holdings.primary(partition);
    return primary != NodeIds.NONE
        && holdings.load(partition) >= COPY_SHARE * holdings.node(primary).load
        && plan.isOpen()
        && plan.isHealthy(holdings.copyset(partition))
        && plan.mayMove(partition);
  }

  private boolean couldTake(Holder to, int partition, Holder from) {
    return to.isUp() && to.load + holdings.load(partition) <= (1 - MARGIN) * from.load;
  }

  /** A backup makes way, so the primary stays until it can hand over to the newcomer. */
  private void copyOne(List<Integer> busiest, Holder from, Plan plan) {
    for (int partition : busiest) {
      if (!isWorthMoving(partition, plan)) {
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
