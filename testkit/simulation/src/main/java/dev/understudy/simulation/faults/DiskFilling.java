package dev.understudy.simulation.faults;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.World;
import dev.understudy.node.Node;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.report.DiskUse;
import dev.understudy.simulation.EmulatedCluster;
import dev.understudy.simulation.Host;
import dev.understudy.simulation.audit.ProcessObserver;
import dev.understudy.simulation.check.Configurations;
import dev.understudy.simulation.check.Verdicts;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Fleet;
import java.time.Duration;
import java.util.Arrays;

/**
 * Gives the nodes' disks their sizes and their ballast, and checks that a write is refused for lack
 * of space only while one of its partition's disks lacks it. Each loop gets an equal part of its
 * machine's disk.
 */
public final class DiskFilling {
  static final String RULE = "space";

  private static final Duration PERIOD = Duration.ofMillis(100);

  /** The reserve is never a larger part of a disk. */
  private static final double MOST_RESERVE = 1 / 3.0;

  /** For how long a reading may count, with the queue and the commit of the write. */
  private static final long MEMORY_NANOS = 20_000_000_000L;

  private final World world;
  private final EmulatedCluster cluster;
  private final Verdicts verdicts;
  private final Fleet fleet;
  private final Configurations configurations;

  /** When each partition last had a node that was short of space. */
  private final long[] shortNanos;

  private double fullest;
  private long refusals;
  private long lastRefusalNanos;

  public DiskFilling(
      World world, EmulatedCluster cluster, ProcessObserver processObserver, Fleet fleet) {
    this.world = world;
    this.cluster = cluster;
    verdicts = processObserver.verdicts;
    configurations = processObserver.checkers.configurations();
    shortNanos = new long[fleet.partitions()];
    this.fleet = fleet;
    for (int node = 0; node < fleet.nodes(); node++) {
      long bytes = fleet.diskSizeOf(node) / fleet.loops();
      cluster.nodes.get(node).loops.forEach(loop -> loop.drive().resize(bytes));
    }
  }

  /** Does nothing where no disk has a size. */
  public void watch() {
    if (isModelled()) {
      world.after(PERIOD, this::watch);
      cluster.nodes.forEach(this::weigh);
    }
  }

  private boolean isModelled() {
    return fleet.diskSizes().stream().anyMatch(bytes -> bytes > 0);
  }

  private void weigh(Host host) {
    for (int loop = 0; loop < host.loops.size(); loop++) {
      Drive drive = host.loops.get(loop).drive();
      Node node = host.nodes[loop];
      DiskUse use = node == null || fleet.ballastBytes() == 0 ? null : node.diskUse();
      if (use != null) {
        drive.holdBallast(use.states() * fleet.ballastBytes());
      }
      double fill = drive.takeFullest();
      fullest = Math.max(fullest, fill);
      // A disk that has filled up explains what the fault of a full one does.
      if (fill == 1) {
        host.everHurt = true;
        host.fullNanos = world.nanos();
      }
      if (fill > 1 - MOST_RESERVE) {
        onShort(NodeIds.of(cluster.nodes.indexOf(host), loop));
      }
    }
  }

  private void onShort(int node) {
    for (int partition = 0; partition < shortNanos.length; partition++) {
      Config config = configurations.of(partition);
      if (config != null && Arrays.stream(config.holderIds()).anyMatch(each -> each == node)) {
        shortNanos[partition] = world.nanos();
      }
    }
  }

  /** A write that found no space has been applied for the first time. */
  public void onRefused(int partition) {
    cluster.nodes.forEach(this::weigh);
    refusals++;
    lastRefusalNanos = world.nanos();
    if (shortNanos[partition] == 0 || world.nanos() - shortNanos[partition] > MEMORY_NANOS) {
      verdicts.broken(
          RULE,
          partition,
          "a write was refused for lack of space, and none of its disks was short");
    }
  }

  public Report addTo(Report report, long zeroNanos) {
    return !isModelled()
        ? report
        : report
            .with("refused_for_space", refusals)
            .with("last_refusal_for_space_s", Math.max(0, lastRefusalNanos - zeroNanos) / 1e9)
            .with("fullest_disk_percent", (long) (100 * fullest));
  }
}
