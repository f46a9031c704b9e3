package dev.understudy.cli.drill;

import dev.understudy.cli.cluster.ClusterFile;
import dev.understudy.cli.cluster.ClusterLayout;
import dev.understudy.cli.cluster.Cores;
import dev.understudy.cli.cluster.FreePorts;
import dev.understudy.cli.cluster.Launch;
import dev.understudy.cli.cluster.Linux;
import dev.understudy.cli.cluster.LocalCluster;
import dev.understudy.cli.cluster.LocalProcess;
import dev.understudy.cli.load.ClusterWatch;
import dev.understudy.cli.load.LoadRun;
import dev.understudy.cli.options.LaunchOptions;
import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.Operations;
import dev.understudy.client.ClientSettings;
import dev.understudy.env.Rights;
import dev.understudy.runtime.disk.BootFiles;
import dev.understudy.settings.Tuning;
import dev.understudy.workload.load.Part;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Fleet;
import dev.understudy.workload.scenario.ProcessId;
import dev.understudy.workload.scenario.ReportNumbers;
import dev.understudy.workload.scenario.Scenario;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs a scenario on a cluster of local processes that it starts, and always stops. */
public final class Drill {
  private static final int CORES_AT_START = Runtime.getRuntime().availableProcessors();
  private static final Duration START_LIMIT = Duration.ofMinutes(5);

  private final Scenario scenario;
  private final LaunchOptions options;
  private final long seed;
  private final long linkMbit;

  /** A link rate of 0 is no limit. */
  public Drill(Scenario scenario, LaunchOptions options, long seed, long linkMbit) {
    DrillAbilities.requireDrillable(scenario);
    this.scenario = scenario;
    this.options = options;
    this.seed = seed;
    this.linkMbit = linkMbit;
    if (options.service.isInbox()) {
      options.service.settings().putIfAbsent("keep", Integer.toString(scenario.workload().keep()));
    }
    Tuning.timing(scenario.settings());
  }

  /**
   * Runs the drill.
   *
   * @param kept a new directory for the data and logs, which stays. Without one they go to a
   *     temporary directory, of which only the logs of a failed run stay.
   */
  public Report run(LoadRun.Source source, @Nullable Path kept, @Nullable Path history)
      throws IOException {
    if (kept != null && ClusterFile.existsIn(kept)) {
      throw new IllegalArgumentException(
          kept + " already holds a cluster; a drill needs a new directory");
    }
    Path root =
        kept != null
            ? Files.createDirectories(kept)
            : Files.createTempDirectory("understudy-drill-");
    Cleanup cleanup = new Cleanup(root, kept == null);
    Runtime.getRuntime().addShutdownHook(new Thread(cleanup));
    try {
      LocalCluster cluster = new LocalCluster(root, true, () -> plan(root));
      cleanup.cluster = cluster;
      Report report = run(cluster, source, history);
      cleanup.keepLogs = !report.ok();
      return report;
    } catch (Failure failure) {
      cleanup.keepLogs = true;
      throw failure;
    } finally {
      cleanup.run();
    }
  }

  private Report run(LocalCluster cluster, LoadRun.Source source, @Nullable Path history)
      throws IOException {
    ClusterLayout shape = cluster.shape();
    Set<ProcessId> late = Injector.latecomers(scenario);
    try (Operations operations = cluster.operations();
        Injector injector = new Injector(scenario, cluster, operations, seed, linkMbit)) {
      System.err.printf(
          "Starting %d nodes in %d racks and %d managers at %s%n",
          shape.nodes(), shape.racks(), shape.managers(), shape.address());
      List<LocalProcess> started =
          cluster.start(
              cluster.processes().stream()
                  .filter(process -> !late.contains(process.place().machine()))
                  .toList());
      System.err.println(
          Operations.summary(cluster.await(operations, started, Operations::isWhole, START_LIMIT)));
      Cores.keepOffNodesOf(shape.address());
      try (ClusterWatch watch = new ClusterWatch(operations);
          LoadRun load =
              new LoadRun(
                  scenario,
                  source,
                  Part.WHOLE,
                  seed,
                  shape.managerAddresses(),
                  cluster.security(Rights.CLIENT),
                  DrillAbilities.needsFaultyClients(scenario) ? injector::addClient : null,
                  ClientSettings.DEFAULTS)) {
        load.followLogs(
            shape.managerAddresses(), cluster.security(Rights.OPERATOR), shape.partitions());
        load.preload();
        long startNanos = System.nanoTime();
        injector.start(startNanos + scenario.workload().warmupNanos(), watch);
        load.run(startNanos, watch);
        // A fault that fires later may meet no request.
        int unfired = injector.unfiredFaults();
        Report report = load.finish(watch, history);
        warnIfStarved();
        return report
            .with(injector.log(), watch.steps())
            .with(ReportNumbers.UNFIRED_FAULTS, unfired)
            .with("seed", seed)
            .withViolations(injector.violations());
      }
    }
  }

  /** The report stands either way, but its waits may be the machine's and not the cluster's. */
  private static void warnIfStarved() {
    double load = ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage();
    if (load > 2 * CORES_AT_START) {
      System.err.printf(
          Locale.ROOT,
          "Note: the machine's load was %.0f and the drill had %d cores, so waits include waiting for a core.%n",
          load,
          CORES_AT_START);
    }
  }

  private ClusterFile plan(Path root) throws IOException {
    Fleet fleet = scenario.fleet();
    int loops = options.loopsOr(fleet.loops(), scenario.settings());
    int port =
        options.port != null
            ? options.port
            : FreePorts.firstOf(fleet.managers() + fleet.nodes() * loops);
    ClusterLayout shape =
        new ClusterLayout(
            fleet.nodes(),
            Math.min(fleet.racks(), fleet.nodes()),
            fleet.zones(),
            fleet.managers(),
            fleet.partitions(),
            fleet.replicas(),
            loops,
            port,
            Objects.requireNonNullElse(options.httpPort, 0),
            ClusterLayout.LOOPBACK,
            0,
            0);
    Path file = Files.writeString(root.resolve("scenario.toml"), scenario.toToml());

    boolean faulty = linkMbit > 0 || DrillAbilities.needsFaultyProcesses(scenario);
    Launch launch =
        options
            .over(Launch.of(scenario.settings()).withFaults(faulty))
            .withTuning(
                scenario.settings().values().isEmpty()
                    ? List.of()
                    : List.of("--config=" + file.toAbsolutePath()));
    shape.warnIfCrowded(scenario.settings(), launch.store());
    return ClusterFile.describing(
        shape, launch, fleet.nodes() - Injector.latecomers(scenario).size());
  }

  /** Runs at the end, or when the drill is interrupted. */
  private static final class Cleanup implements Runnable {
    private final Path root;
    private final boolean temporary;
    private volatile @Nullable LocalCluster cluster;
    private volatile boolean keepLogs;
    private boolean done;

    Cleanup(Path root, boolean temporary) {
      this.root = root;
      this.temporary = temporary;
    }

    @Override
    public synchronized void run() {
      if (done) {
        return;
      }
      done = true;
      try {
        LocalCluster started = cluster;
        if (started != null) {
          started.close();
        }
        if (temporary && keepLogs && Files.exists(root.resolve("logs"))) {
          Path logs = Files.move(root.resolve("logs"), Path.of(root + "-logs"));
          System.err.println("The processes' logs, and any recordings, are in " + logs);
        }
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      } finally {
        if (temporary) {
          BootFiles.ofThisMachine().forget(root);
          Linux.deleteTree(root);
        }
      }
    }
  }
}
