package dev.understudy.simulation;

import dev.understudy.emulator.Monitor.Harm;
import dev.understudy.protocol.Config;

/** Says when a call may be dropped for rows that no replica can read. */
final class LostRows {
  private LostRows() {}

  /** One of the partition's disks must have been damaged, and no whole member left alone. */
  static boolean areDue(Cluster cluster, Config config) {
    return config.nodes().stream().anyMatch(node -> isDamaged(cluster.node(node)))
        && config.nodes().stream()
            .filter(config::isComplete)
            .map(cluster::node)
            .allMatch(host -> isDamaged(host) || host.isOut() || !host.faults.isEmpty());
  }

  private static boolean isDamaged(Host host) {
    return host.harms.contains(Harm.DAMAGED);
  }
}
