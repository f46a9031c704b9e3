package dev.understudy.simulation.audit;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Work;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.simulation.EmulatedCluster;
import dev.understudy.simulation.Host;
import dev.understudy.simulation.check.Configurations;
import dev.understudy.workload.report.ClusterCounts;
import dev.understudy.workload.report.Report;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures the cluster for the report, from the start of the warm-up to the end of the workload.
 */
public final class ClusterMeter {
  private final World world;
  private final EmulatedCluster cluster;
  private final ProcessObserver processObserver;
  private long clusterStartedAt;
  private long clientsStartedAt;
  private long lastFaultAt;
  private @Nullable Reading first;
  private @Nullable Reading last;
  private @Nullable Reading shown;

  private record Reading(
      long nanos,
      long changes,
      long copies,
      long copiedBytes,
      long managerMessages,
      long nodeFrames,
      long nodeBusyNanos,
      long clientBusyNanos,
      long managerBusyNanos,
      Map<String, long[]> work) {
    long count(String group, Work kind) {
      return Objects.requireNonNull(work.get(group))[kind.ordinal()];
    }
  }

  public ClusterMeter(World world, EmulatedCluster cluster, ProcessObserver processObserver) {
    this.world = world;
    this.cluster = cluster;
    this.processObserver = processObserver;
  }

  public void onClusterStarted() {
    clusterStartedAt = world.nanos();
  }

  public void onClientsStarted() {
    clientsStartedAt = world.nanos();
  }

  public void onFault() {
    lastFaultAt = world.nanos();
  }

  public void begin() {
    first = read();
    longestTurnMillis(cluster.nodes);
    longestTurnMillis(cluster.managers);
  }

  public void end() {
    last = read();
  }

  /** Changes and copies count to the end of the run, and rates to the end of the workload. */
  public ClusterCounts counts() {
    Reading now = read();
    Reading from = first == null ? now : first;
    Long whole = processObserver.checkers.configurations().wholeSince();
    return new ClusterCounts(
        now.changes() - from.changes(),
        now.copies() - from.copies(),
        now.copiedBytes() - from.copiedBytes(),
        whole == null ? null : Math.max(0, whole - lastFaultAt) / 1e9,
        perSecond(Reading::managerMessages));
  }

  /** Adds what only the emulator knows. Shares of a core are the model's. */
  public Report addTo(Report report) {
    int nodes = cluster.nodes.size();
    return report
        .with("cluster_start_s", rounded(clusterStartedAt / 1e9))
        .with("clients_start_s", rounded(Math.max(0, clientsStartedAt - clusterStartedAt) / 1e9))
        .with("node_frames_per_s", rounded(perSecond(Reading::nodeFrames) / nodes))
        .with("node_cores", rounded(perSecond(Reading::nodeBusyNanos) / 1e9 / nodes))
        .with(
            "client_cores",
            rounded(
                perSecond(Reading::clientBusyNanos) / 1e9 / Math.max(1, cluster.clients.size())))
        .with("manager_cores", rounded(perSecond(Reading::managerBusyNanos) / 1e9))
        .with("node_longest_turn_ms", longestTurnMillis(cluster.nodes))
        .with("manager_longest_turn_ms", longestTurnMillis(cluster.managers))
        .with("most_held_over_mean", mostOverMean(config -> config.members().stream()))
        .with("most_led_over_mean", mostOverMean(config -> Stream.of(config.primary())));
  }

  /** Of the loops, by the partitions in which they have that role at the end. */
  private double mostOverMean(Function<Config, Stream<Member>> role) {
    Configurations configurations = processObserver.checkers.configurations();
    LongSummaryStatistics counts =
        IntStream.range(0, configurations.partitions())
            .mapToObj(configurations::of)
            .filter(Objects::nonNull)
            .flatMap(role)
            .collect(Collectors.groupingBy(Member::node, Collectors.counting()))
            .values()
            .stream()
            .mapToLong(Long::longValue)
            .summaryStatistics();
    return counts.getSum() == 0
        ? 0
        : rounded((double) counts.getMax() * machines(cluster.nodes).count() / counts.getSum());
  }

  /** Adds the work that was priced: of all nodes, all clients, and each manager. */
  public Report addWorkTo(Report report) {
    Map<String, Map<String, Double>> groups = new TreeMap<>();
    for (String group : read().work().keySet()) {
      Map<String, Double> lots = new TreeMap<>();
      for (Work work : Work.values()) {
        lots.put(work.setting(), rounded(perSecond(at -> at.count(group, work)) / work.lot()));
      }
      groups.put(group, lots);
    }
    return report.with("work_per_s", groups);
  }

  /** Where the run stands, and how busy its processes have been since this was last asked. */
  public String progress() {
    Reading now = read();
    Reading from = shown == null ? now : shown;
    shown = now;
    double nanos = Math.max(1, now.nanos() - from.nanos());
    return String.format(
        Locale.ROOT,
        "%.2f s emulated, %,d events, %,d configurations; cores: a node %.2f, a client %.2f, all managers %.2f",
        now.nanos() / 1e9,
        world.events(),
        now.changes(),
        (now.nodeBusyNanos() - from.nodeBusyNanos()) / nanos / cluster.nodes.size(),
        (now.clientBusyNanos() - from.clientBusyNanos())
            / nanos
            / Math.max(1, cluster.clients.size()),
        (now.managerBusyNanos() - from.managerBusyNanos()) / nanos);
  }

  private static double longestTurnMillis(List<Host> hosts) {
    return rounded(machines(hosts).mapToLong(Machine::takeLongestTurnNanos).max().orElse(0) / 1e6);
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
    Map<String, long[]> work = new TreeMap<>();
    work.put("node", work(cluster.nodes));
    work.put("client", work(cluster.clients));
    cluster.managers.forEach(manager -> work.put(manager.name, work(List.of(manager))));
    return new Reading(
        world.nanos(),
        processObserver.checkers.configurations().changes(),
        processObserver.copies.sum(),
        processObserver.copiedBytes.sum(),
        processObserver.managerMessages.sum(),
        usage(cluster.nodes).mapToLong(usage -> usage.framesSent() + usage.framesReceived()).sum(),
        usage(cluster.nodes).mapToLong(Machine.Usage::busyNanos).sum(),
        usage(cluster.clients).mapToLong(Machine.Usage::busyNanos).sum(),
        usage(cluster.managers).mapToLong(Machine.Usage::busyNanos).sum(),
        work);
  }

  private static long[] work(List<Host> hosts) {
    return Arrays.stream(Work.values())
        .mapToLong(kind -> machines(hosts).mapToLong(machine -> machine.count(kind)).sum())
        .toArray();
  }

  private static Stream<Machine.Usage> usage(List<Host> hosts) {
    return machines(hosts).map(Machine::usage);
  }

  private static Stream<Machine> machines(List<Host> hosts) {
    return hosts.stream().flatMap(host -> host.loops.stream());
  }
}
