package dev.understudy.simulation;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.workload.report.ClusterCounts;
import dev.understudy.workload.report.Report;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures the cluster for the report, from the start of the warm-up to the end of the workload.
 */
final class Meter {
  private final World world;
  private final Cluster cluster;
  private final Watch watch;
  private long clusterStartedAt;
  private long clientsStartedAt;
  private long lastFaultAt;
  private @Nullable Reading first;
  private @Nullable Reading last;

  private record Reading(
      long nanos,
      long changes,
      long copies,
      long copiedBytes,
      long managerMessages,
      long nodeFrames,
      long nodeBusyNanos,
      long managerBusyNanos) {}

  Meter(World world, Cluster cluster, Watch watch) {
    this.world = world;
    this.cluster = cluster;
    this.watch = watch;
  }

  void onClusterStarted() {
    clusterStartedAt = world.nanos();
  }

  void onClientsStarted() {
    clientsStartedAt = world.nanos();
  }

  void onFault() {
    lastFaultAt = world.nanos();
  }

  void begin() {
    first = read();
  }

  void end() {
    last = read();
  }

  /** Changes and copies count to the end of the run, and rates to the end of the workload. */
  ClusterCounts counts() {
    Reading now = read();
    Reading from = first == null ? now : first;
    Long whole = watch.checkers.configurations().wholeSince();
    return new ClusterCounts(
        now.changes() - from.changes(),
        now.copies() - from.copies(),
        now.copiedBytes() - from.copiedBytes(),
        whole == null ? null : Math.max(0, whole - lastFaultAt) / 1e9,
        perSecond(Reading::managerMessages));
  }

  /** Adds what only the emulator knows. Shares of a core are the model's. */
  Report addTo(Report report) {
    int nodes = cluster.nodes.size();
    return report
        .with("cluster_start_s", rounded(clusterStartedAt / 1e9))
        .with("clients_start_s", rounded(Math.max(0, clientsStartedAt - clusterStartedAt) / 1e9))
        .with("node_frames_per_s", rounded(perSecond(Reading::nodeFrames) / nodes))
        .with("node_cores", rounded(perSecond(Reading::nodeBusyNanos) / 1e9 / nodes))
        .with("manager_cores", rounded(perSecond(Reading::managerBusyNanos) / 1e9));
  }

  private double perSecond(ToLongFunction<Reading> total) {
    Reading to = last == null ? read() : last;
    if (first == null || to.nanos() == first.nanos()) {
      return 0;
    }
    return (total.applyAsLong(to) - total.applyAsLong(first)) * 1e9 / (to.nanos() - first.nanos());
  }

  private static double rounded(double value) {
    return Math.round(value * 10_000) / 10_000.0;
  }

  private Reading read() {
    return new Reading(
        world.nanos(),
        watch.checkers.configurations().changes(),
        watch.copies.sum(),
        watch.copiedBytes.sum(),
        watch.managerMessages.sum(),
        usage(cluster.nodes).mapToLong(usage -> usage.framesSent() + usage.framesReceived()).sum(),
        usage(cluster.nodes).mapToLong(Machine.Usage::busyNanos).sum(),
        usage(cluster.managers).mapToLong(Machine.Usage::busyNanos).sum());
  }

  private static Stream<Machine.Usage> usage(List<Host> hosts) {
    return hosts.stream().flatMap(host -> host.loops.stream()).map(Machine::usage);
  }
}
