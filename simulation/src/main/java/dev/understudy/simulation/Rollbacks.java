package dev.understudy.simulation;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.simulation.check.Configurations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Keeps the disk images for rollbacks, and knows the one case that no system can detect: nobody
 * could have witnessed what the image lacks, and a partition then has to go on from that disk
 * alone. To everyone alive, such a run looks like one with an intact disk, in which P4 demands
 * service.
 */
final class Rollbacks {
  private static final Duration SAMPLE = Duration.ofMillis(100);

  /** In 2.5 s with a healthy node and healthy managers, a mark must have been stored. */
  private static final int SAMPLES_TO_WITNESS = 25;

  private final World world;
  private final Cluster cluster;
  private final Watch watch;
  private final Map<Long, Images> images = new HashMap<>();

  /** Lives that were rolled back unseen, each with the newest version of the time. */
  private final Map<Member, Long> unwitnessed = new HashMap<>();

  private boolean trusted;

  Rollbacks(World world, Cluster cluster, Watch watch) {
    this.world = world;
    this.cluster = cluster;
    this.watch = watch;
    watch.checkers.configurations().listen(this::onConfigured);
  }

  /** Which machines a rollback hits is known only when it fires, so every disk is kept. */
  void takeImages(long scenarioNanos) {
    images.computeIfAbsent(scenarioNanos, key -> new Images());
  }

  void rollBack(Machine machine, long scenarioNanos) {
    Images taken = Objects.requireNonNull(images.get(scenarioNanos));
    machine.rollback(taken.disks.get(machine.index()));
    if (taken.calmSamples[machine.index()] < SAMPLES_TO_WITNESS) {
      markUnwitnessed(machine, config -> true);
    }
  }

  /**
   * Damage to the last write before a crash cannot be told from a torn write, so it rolls the disk
   * back by that write. A node that goes on alone has no peer to witness that.
   */
  void onCrash(Machine machine) {
    if (machine.isRunning() && machine.drive().isLastLogWriteDamaged()) {
      markUnwitnessed(machine, Config::alone);
    }
  }

  private void markUnwitnessed(Machine machine, Predicate<Config> concerned) {
    Configurations configurations = watch.checkers.configurations();
    for (int partition = 0; partition < configurations.partitions(); partition++) {
      Config config = configurations.of(partition);
      if (config != null && concerned.test(config)) {
        List<Member> holders = new ArrayList<>(config.members());
        if (config.standIn() != null) {
          holders.add(config.standIn().member());
        }
        holders.addAll(config.formers());
        holders.stream()
            .filter(
                member ->
                    member.boot() != Member.LOST && cluster.machine(member.node()).equals(machine))
            .forEach(member -> unwitnessed.merge(member, config.version(), Math::max));
      }
    }
  }

  /**
   * Whether a primary has been appointed on such a disk alone, so that no promise holds any more.
   */
  boolean isUnwitnessedTrusted() {
    return trusted;
  }

  private void onConfigured(Config config) {
    if (unwitnessed.isEmpty() || config.primary().node() == NodeIds.NONE) {
      return;
    }
    Config.StandIn standIn = config.standIn();
    boolean heirLeads = standIn != null && config.member(config.primary().node()) == null;
    List<Member> sources =
        heirLeads
            ? List.of(Objects.requireNonNull(standIn).member())
            : config.members().stream().filter(member -> member.boot() != Member.LOST).toList();
    Predicate<Member> isOld =
        source -> config.term() > unwitnessed.getOrDefault(source, Long.MAX_VALUE);
    trusted |= !sources.isEmpty() && sources.stream().allMatch(isOld);
    // A fresh stand-in may not have been told its base yet, which leaves only the heir's own log.
    if (heirLeads && Objects.requireNonNull(standIn).cover() == Config.Cover.FRESH) {
      trusted |= config.formers().stream().filter(config.primary()::sameDisk).anyMatch(isOld);
    }
  }

  /** Every disk at one moment, and for how long each could be witnessed to have moved on since. */
  private final class Images {
    final List<Drive.Snapshot> disks =
        world.machines().stream().map(machine -> machine.drive().snapshot()).toList();
    final long[] syncsBefore = world.machines().stream().mapToLong(watch::logSyncs).toArray();
    final int[] calmSamples = new int[disks.size()];

    Images() {
      world.after(SAMPLE, this::sample);
    }

    private void sample() {
      boolean managersListen = cluster.hasManagerQuorum();
      for (Host node : cluster.nodes) {
        for (Machine machine : node.loops) {
          int index = machine.index();
          if (calmSamples[index] < SAMPLES_TO_WITNESS) {
            boolean calm =
                managersListen && node.isHealthy() && watch.logSyncs(machine) > syncsBefore[index];
            calmSamples[index] = calm ? calmSamples[index] + 1 : 0;
          }
        }
      }
      world.after(SAMPLE, this::sample);
    }
  }
}
