package dev.understudy.simulation.audit;

import dev.understudy.emulator.Monitor.Harm;
import dev.understudy.protocol.Config;
import dev.understudy.simulation.EmulatedCluster;
import dev.understudy.simulation.Host;

/** Says when a call may be dropped for rows that no replica can read. */
public final class LostRows {
  private LostRows() {}

  /** One of the partition's disks must have been damaged, and no whole member left alone. */
  public static boolean areDue(EmulatedCluster cluster, Config config) {
    return config.nodes().stream().anyMatch(node -> isDamaged(cluster.node(node), config))
        && config.nodes().stream()
            .filter(config::isComplete)
            .map(cluster::node)
            .allMatch(host -> isDamaged(host, config) || host.isOut() || !host.faults.isEmpty());
  }

  private static boolean isDamaged(Host host, Config config) {
    return host.harms.contains(Harm.DAMAGED) || host.hasCopiedDamageIn(config);
  }
}
