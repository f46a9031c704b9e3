package dev.understudy.simulation;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.simulation.check.Configurations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Every disk at one moment, and who must since have learnt that each has moved on (R6). That is
 * judged by time alone, so a system that fails to pass on or to store a mark is not excused by it.
 */
final class DiskImages {
  private static final Duration SAMPLE = Duration.ofMillis(100);

  /** A heartbeat has come by then. */
  private static final long PEER_HEARS_NANOS = 500_000_000L;

  private static final long PEER_STORES_NANOS = 2_000_000_000L;
  private static final long MANAGERS_STORE_NANOS = 2_500_000_000L;
  private static final long NEVER = Long.MAX_VALUE;

  private final World world;
  private final Cluster cluster;
  private final Watch watch;
  private final long takenAt;
  private final List<Image> images = new ArrayList<>();
  private long managersListenSince = NEVER;

  /** A node that has been told a mark in that life, and may have had the time to store it. */
  record PeerWitness(Host host, int life, boolean stored) {
    boolean remembers() {
      return host.life() == life || (stored && !host.damaged);
    }
  }

  DiskImages(World world, Cluster cluster, Watch watch) {
    this.world = world;
    this.cluster = cluster;
    this.watch = watch;
    takenAt = world.nanos();
    world.machines().forEach(machine -> images.add(new Image(machine)));
    world.after(SAMPLE, this::sample);
  }

  Drive.Snapshot of(Machine machine) {
    return images.get(machine.index()).disk;
  }

  /** Whether the managers hold a later mark, or have registered a boot that the image lacks. */
  boolean areManagersWitness(Machine machine) {
    return images.get(machine.index()).seenByManagers
        || watch.activity(machine).registeredBootNanos > takenAt;
  }

  List<PeerWitness> peerWitnesses(Machine machine) {
    return List.copyOf(images.get(machine.index()).witnesses.values());
  }

  private void sample() {
    managersListenSince =
        new Circumstances(cluster, 1).hasManagerQuorum()
            ? Math.min(managersListenSince, world.nanos())
            : NEVER;
    for (Host node : cluster.nodes) {
      node.loops.forEach(machine -> images.get(machine.index()).sample(node));
    }
    Set<List<Integer>> links = links();
    images.forEach(image -> image.linkedSince.keySet().removeIf(link -> !links.contains(link)));
    links.forEach(link -> images.get(cluster.machine(link.get(0)).index()).sampleLink(link));
    world.after(SAMPLE, this::sample);
  }

  /** Each serving primary with each of its backups, both ways round. */
  private Set<List<Integer>> links() {
    Set<List<Integer>> links = new LinkedHashSet<>();
    Configurations configurations = watch.checkers.configurations();
    for (int partition = 0; partition < configurations.partitions(); partition++) {
      Config config = configurations.of(partition);
      if (config == null || !watch.checkers.hasCommittedIn(config)) {
        continue;
      }
      int primary = config.primary().node();
      for (Member member : config.members()) {
        if (member.node() != primary && isRegistered(primary) && isRegistered(member.node())) {
          links.add(List.of(primary, member.node()));
          links.add(List.of(member.node(), primary));
        }
      }
    }
    return links;
  }

  private boolean isRegistered(int node) {
    return node >= 0 && watch.activity(cluster.machine(node)).isRegistered();
  }

  private final class Image {
    final Machine machine;
    final Drive.Snapshot disk;
    final long syncsBefore;
    final Map<List<Integer>, Long> linkedSince = new LinkedHashMap<>();
    final Map<Integer, PeerWitness> witnesses = new LinkedHashMap<>();
    long outdatedSince = NEVER;
    long calmSince = NEVER;
    boolean seenByManagers;

    Image(Machine machine) {
      this.machine = machine;
      disk = machine.drive().snapshot();
      syncsBefore = watch.activity(machine).logSyncs;
    }

    void sample(Host node) {
      if (watch.activity(machine).logSyncs > syncsBefore) {
        outdatedSince = Math.min(outdatedSince, world.nanos());
      }
      calmSince = Math.max(outdatedSince, node.healthySince());
      seenByManagers |=
          Math.max(calmSince, managersListenSince) <= world.nanos() - MANAGERS_STORE_NANOS;
    }

    void sampleLink(List<Integer> link) {
      int node = link.get(1);
      Host peer = cluster.node(node);
      long since = linkedSince.computeIfAbsent(link, key -> world.nanos());
      since = Math.max(since, Math.max(calmSince, peer.healthySince()));
      PeerWitness known = witnesses.get(node);
      if (since <= world.nanos() - PEER_HEARS_NANOS && (known == null || !known.stored())) {
        witnesses.put(
            node, new PeerWitness(peer, peer.life(), since <= world.nanos() - PEER_STORES_NANOS));
      }
    }
  }
}
