package dev.understudy.cli;

import dev.understudy.cli.backup.SavedBackup;
import dev.understudy.cli.backup.storage.LocalStorage;
import dev.understudy.cli.backup.storage.Storage;
import dev.understudy.cli.cluster.ClusterFile;
import dev.understudy.cli.cluster.ClusterLayout;
import dev.understudy.cli.cluster.FreePorts;
import dev.understudy.cli.cluster.Launch;
import dev.understudy.cli.cluster.LocalCluster;
import dev.understudy.cli.cluster.LocalProcess;
import dev.understudy.cli.options.LaunchOptions;
import dev.understudy.cli.options.OutputOptions;
import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.Operations;
import dev.understudy.env.Address;
import dev.understudy.env.Rights;
import dev.understudy.process.FixedSettings;
import dev.understudy.process.options.StoreKind;
import dev.understudy.process.support.Hosts;
import dev.understudy.process.support.Json;
import dev.understudy.process.support.Ranges;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import dev.understudy.service.schema.Schema;
import dev.understudy.settings.Tuning;
import dev.understudy.workload.scenario.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description = {
      "Starts real processes and returns when all partitions serve.",
      "On an existing directory it starts whatever is down, and a larger --nodes adds nodes.",
      "With --hosts it starts this machine's share: run it on each, with only --index differing."
    })
final class ClusterUpCommand implements Callable<Integer> {
  private static final int PARTITIONS_PER_NODE = 75;

  /** In streams they cost next to nothing, and let a cluster grow to a hundred nodes. */
  private static final int PARTITIONS_IN_STREAMS = 7200;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "Holds the data, the logs and cluster.json.")
  private Path directory = Path.of("");

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Nodes in the whole cluster. Node i is in rack i %% racks. Default: 3.")
  private @Nullable Integer nodes;

  @Option(
      names = "--racks",
      paramLabel = "R",
      description = "Default: at least 3, and the same in each zone.")
  private @Nullable Integer racks;

  @Option(
      names = "--zones",
      paramLabel = "Z",
      description = "Rack r is in zone r %% zones, and manager i in zone i %% zones. Default: 1.")
  private @Nullable Integer zones;

  @Option(names = "--managers", paramLabel = "M", description = "Default: 3.")
  private @Nullable Integer managers;

  @Option(
      names = "--partitions",
      paramLabel = "P",
      description =
          "Default: 75 for each node. With the setting streams at least 7200, if all rows belong to keys.")
  private @Nullable Integer partitions;

  @Option(
      names = "--partitions-of",
      paramLabel = "BACKUP|ADDRESS",
      description =
          "Instead: as many as that backup or cluster has, for a `restore` or a `standby` of it.")
  private @Nullable String source;

  @Option(names = "--replicas", paramLabel = "N", description = "Default: 3.")
  private @Nullable Integer replicas;

  @Option(
      names = "--hosts",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "HOST[/RACK]",
      description = "Every machine. Without racks, they are dealt to the racks in turn.")
  private @Nullable List<String> hosts;

  @Option(
      names = "--manager-hosts",
      paramLabel = "N",
      description = "The first N hosts run the managers, and no nodes.")
  private @Nullable Integer managerHosts;

  @Option(
      names = "--index",
      paramLabel = "I",
      description = "This machine's place in --hosts, from 0.")
  private @Nullable Integer index;

  @Mixin private LaunchOptions launch = new LaunchOptions();

  @Option(names = "--faults", description = "For testing: each process obeys D/faults/NAME.json.")
  private boolean faults;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait; 0 does not wait. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 300;

  @Mixin private CheckServiceCommand.BeforeStart check = new CheckServiceCommand.BeforeStart();
  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    // A mistake should show before any process starts.
    Settings given = launch.tuning.settings();
    Tuning.timing(given);
    if (partitions != null && source != null) {
      throw new IllegalArgumentException("give either --partitions or --partitions-of");
    }
    boolean existed = ClusterFile.existsIn(directory);
    if (!existed) {
      launch.service.requireNoLoneClasspath();
    }
    try (LocalCluster cluster = new LocalCluster(directory, false, this::plan);
        Operations operations = cluster.operations()) {
      if (existed
          && cluster.shouldAnswer()
          && (cluster.changesService() || cluster.hasStoppedNode())) {
        if (cluster.changesService()) {
          cluster.checkService(operations);
        }
        check.checkStatesIfServing(cluster, operations);
      }
      List<LocalProcess> started = check.start(cluster, cluster.processes());
      System.err.printf(
          "Started %d of %d processes; their logs are in %s%n",
          started.size(), cluster.processes().size(), cluster.root().resolve("logs"));
      if (timeoutSeconds > 0) {
        Status status;
        try {
          status =
              cluster.await(
                  operations, started, Operations::isUp, Duration.ofSeconds(timeoutSeconds));
        } catch (Failure failure) {
          if (!existed && hosts == null) {
            cluster.stopAll();
          }
          throw failure;
        }
        System.err.println(Operations.summary(status));
        requireInForce(cluster, FixedSettings.of(status).contradicting(given));
      } else {
        cluster.remember();
      }
    }
    ClusterFile file = ClusterFile.read(directory);
    System.out.println(
        output.json()
            ? Json.line(file)
            : Objects.requireNonNullElse(file.clusterAddress(), file.address()));
    return 0;
  }

  /** Only the managers know what the cluster was created with, so this waits until they run. */
  private static void requireInForce(LocalCluster cluster, FixedSettings ignored)
      throws IOException {
    if (!ignored.inForce().isEmpty()) {
      cluster.forgetSettings(ignored.inForce().keySet());
      throw new IllegalArgumentException(ignored.complaint() + ". It is running.");
    }
  }

  private ClusterFile plan() throws IOException {
    ClusterFile file =
        ClusterFile.existsIn(directory) ? changed(ClusterFile.read(directory)) : fresh();
    Hosts.requireReachable(
        file.shape().host(),
        file.shape().hosts().stream().map(host -> host.split("/", -1)[0]).toList());
    // The service as the nodes will get it, since options that were not given are remembered.
    file.launch().serviceOptions().bind();
    return file;
  }

  private ClusterFile fresh() {
    if (hosts != null && (index == null || launch.port == null)) {
      throw new IllegalArgumentException("--hosts needs --index and --port");
    }
    if (hosts != null && !hosts.stream().allMatch(host -> host.matches("[\\w.:%\\[\\]/-]+"))) {
      throw new IllegalArgumentException(
          "--hosts " + hosts + " is not a list of HOST or HOST/RACK, with commas between");
    }
    int nodeCount = Objects.requireNonNullElse(nodes, 3);
    int zoneCount =
        Ranges.require("--zones", Objects.requireNonNullElse(zones, 1), 1, Math.max(1, nodeCount));
    int managerCount = Objects.requireNonNullElse(managers, 3);
    int loops = launch.loopsOr(1, launch.tuning.settings());
    Launch first = launch.over(Launch.of(launch.tuning.settings()).withFaults(faults));
    ClusterLayout shape =
        new ClusterLayout(
            nodeCount,
            Objects.requireNonNullElse(racks, Math.min(usualRacks(zoneCount), nodeCount)),
            zoneCount,
            managerCount,
            Objects.requireNonNullElseGet(
                partitions,
                () -> source != null ? partitionsOf(source) : usualPartitions(first, nodeCount)),
            Objects.requireNonNullElse(replicas, 3),
            loops,
            launch.port != null ? launch.port : FreePorts.firstOf(managerCount + nodeCount * loops),
            Objects.requireNonNullElse(launch.httpPort, 0),
            Objects.requireNonNullElse(hosts, ClusterLayout.LOOPBACK),
            Objects.requireNonNullElse(managerHosts, 0),
            Objects.requireNonNullElse(index, 0));
    shape.warnIfCrowded(launch.tuning.settings(), first.store());
    return ClusterFile.describing(shape, first, nodeCount);
  }

  private int partitionsOf(String origin) {
    if (Files.isDirectory(Path.of(origin)) || !origin.contains(":") || origin.contains("://")) {
      return SavedBackup.partitionsIn(
          origin.contains("://") ? Storage.at(origin) : new LocalStorage(Path.of(origin)));
    }
    try (Operations other =
        new Operations(Address.parseAll(origin), launch.security.security(Rights.OPERATOR))) {
      int count = other.status().partitions();
      if (count == 0) {
        throw new Failure("the cluster at " + origin + " has no partitions yet");
      }
      return count;
    }
  }

  /** What the keys of a partition share, each partition would have again. */
  private int usualPartitions(Launch first, int nodeCount) {
    Schema service = first.serviceOptions().bind().description();
    boolean areCheap =
        first.store() == StoreKind.DISK
            && Tuning.asksForStreams(launch.tuning.settings())
            && service.hasOnlyRowsOfKeys();
    return Math.max(areCheap ? PARTITIONS_IN_STREAMS : 0, PARTITIONS_PER_NODE * nodeCount);
  }

  private static int usualRacks(int zones) {
    return (3 + zones - 1) / zones * zones;
  }

  private ClusterFile changed(ClusterFile file) {
    ClusterLayout shape = file.shape();
    requireSame("--racks", racks, shape.racks());
    requireSame("--zones", zones, shape.zones());
    requireSame("--managers", managers, shape.managers());
    requireSame("--partitions", partitions, shape.partitions());
    requireSame("--replicas", replicas, shape.replicas());
    requireSame("--loops", launch.loops, shape.loops());
    requireSame("--port", launch.port, shape.port());
    requireSame("--http-port", launch.httpPort, shape.httpPort());
    requireSame("--hosts", hosts, shape.hosts());
    requireSame("--manager-hosts", managerHosts, shape.managerHosts());
    requireSame("--index", index, shape.index());
    requireSame("--store", launch.store, file.launch().store());
    if (launch.store == null && launch.tuning.settings().values().containsKey("store")) {
      requireSame("--store", StoreKind.of(launch.tuning.settings()), file.launch().store());
    }
    if (nodes != null && nodes < shape.nodes()) {
      throw new IllegalArgumentException(
          "the cluster in "
              + directory
              + " has "
              + shape.nodes()
              + " nodes; `cluster remove` takes one out");
    }
    Launch next = launch.over(file.launch().withFaults(faults || file.launch().faults()));
    List<String> dropped = file.launch().optionsMissingFrom(next);
    if (!dropped.isEmpty()) {
      System.err.println(
          "These earlier options no longer apply; repeat any that should stay: "
              + String.join(" ", dropped));
    }
    return file.with(shape.withNodes(Objects.requireNonNullElse(nodes, shape.nodes())), next);
  }

  private void requireSame(String option, @Nullable Object given, Object stored) {
    if (given != null && !given.equals(stored)) {
      throw new IllegalArgumentException(
          "the cluster in %s was made with %s %s, which cannot change"
              .formatted(directory, option, stored));
    }
  }
}
