package dev.understudy.simulation;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.simulation.DiskImages.PeerWitness;
import dev.understudy.simulation.check.Configurations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Rolls disks back, and knows the one loss that no system can detect (R6): a partition has to go on
 * from such a disk while nobody can be reached who knows better. To everyone alive, that run looks
 * like one with an intact disk, in which P4 demands service.
 */
final class Rollbacks {
  /** A node that has been healthy for this long has had the time to speak up. */
  private static final long REACHABLE_NANOS = 2_500_000_000L;

  private final World world;
  private final Cluster cluster;
  private final Watch watch;
  private final Map<Long, DiskImages> images = new HashMap<>();
  private final Map<Copy, Unseen> unseen = new HashMap<>();

  private record Copy(int partition, Member life) {}

  /** A rollback that the managers could not see, with the newest version of the time. */
  private record Unseen(long version, List<PeerWitness> witnesses) {}

  Rollbacks(World world, Cluster cluster, Watch watch) {
    this.world = world;
    this.cluster = cluster;
    this.watch = watch;
    watch.checkers.configurations().listen(this::onConfigured);
  }

  /** Which machines a rollback hits is known only when it fires, so every disk is kept. */
  void takeImages(long scenarioNanos) {
    images.computeIfAbsent(scenarioNanos, key -> new DiskImages(world, cluster, watch));
  }

  void rollBack(Machine machine, long scenarioNanos) {
    DiskImages taken = Objects.requireNonNull(images.get(scenarioNanos));
    machine.rollback(taken.of(machine));
    if (!taken.areManagersWitness(machine)) {
      markUnseen(machine, taken.peerWitnesses(machine));
    }
  }

  /**
   * Recovery mends one flipped bit in the last write before a crash. More cannot be told from a
   * torn write, and roll the disk back by that write. No heartbeat need have carried its mark.
   */
  void onCrash(Machine machine) {
    if (machine.isRunning() && machine.drive().flipsInLastLogWrite() > 1) {
      markUnseen(machine, List.of());
    }
  }

  private void markUnseen(Machine machine, List<PeerWitness> witnesses) {
    Configurations configurations = watch.checkers.configurations();
    for (int partition = 0; partition < configurations.partitions(); partition++) {
      Config config = configurations.of(partition);
      if (config != null) {
        holders(config)
            .filter(holder -> cluster.machine(holder.node()).equals(machine))
            .forEach(
                holder ->
                    unseen.put(
                        new Copy(config.partition(), holder),
                        new Unseen(config.version(), witnesses)));
      }
    }
  }

  private static Stream<Member> holders(Config config) {
    List<Member> holders = new ArrayList<>(config.members());
    if (config.standIn() != null) {
      holders.add(config.standIn().member());
    }
    holders.addAll(config.formers());
    return holders.stream().filter(holder -> holder.boot() != Member.LOST);
  }

  private void onConfigured(Config config) {
    if (!unseen.isEmpty() && config.primary().node() != NodeIds.NONE && hasToTrust(config)) {
      watch.checkers.allowLoss(config.partition());
    } else if (config.primary().node() == NodeIds.NONE
        && config.members().stream().allMatch(member -> member.boot() == Member.LOST)) {
      // The old image has been found out, so whoever goes on next needs an excuse of its own.
      watch.checkers.disallowLoss(config.partition());
    }
  }

  private boolean hasToTrust(Config config) {
    Predicate<Member> isBeyondDoubt = source -> isBeyondDoubt(source, config);
    Config.StandIn standIn = config.standIn();
    if (standIn == null || config.member(config.primary().node()) != null) {
      List<Member> sources =
          config.members().stream().filter(member -> member.boot() != Member.LOST).toList();
      return !sources.isEmpty() && sources.stream().allMatch(isBeyondDoubt);
    }
    // A fresh stand-in that has not been told its base leaves only the heir's own log.
    return isBeyondDoubt.test(standIn.member())
        || (standIn.cover() == Config.Cover.FRESH
            && !watch.checkers.hasStandInLogged(config.partition())
            && config.formers().stream()
                .filter(config.primary()::sameDisk)
                .anyMatch(isBeyondDoubt));
  }

  /** Whether the source was rolled back, and no reachable node has a mark or a log to show it. */
  private boolean isBeyondDoubt(Member source, Config config) {
    Unseen rollback = unseen.get(new Copy(config.partition(), source));
    return rollback != null
        && config.term() > rollback.version()
        && rollback.witnesses().stream()
            .noneMatch(witness -> witness.remembers() && isReachable(witness.host()))
        && holders(config)
            .map(Member::node)
            .filter(node -> !cluster.node(node).damaged)
            .filter(node -> watch.checkers.hasSyncedAllCommits(node, config.partition()))
            .noneMatch(node -> isReachable(cluster.node(node)));
  }

  private boolean isReachable(Host host) {
    return host.healthySince() <= world.nanos() - REACHABLE_NANOS;
  }
}
