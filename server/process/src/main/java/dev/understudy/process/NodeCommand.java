package dev.understudy.process;

import dev.understudy.env.Environment;
import dev.understudy.env.Identity;
import dev.understudy.env.Pacing;
import dev.understudy.env.Rights;
import dev.understudy.log.NodeLog;
import dev.understudy.node.NodeOptions;
import dev.understudy.node.session.StartCheck;
import dev.understudy.process.diagnosis.Diagnosis;
import dev.understudy.process.options.ServiceOptions;
import dev.understudy.process.options.StoreKind;
import dev.understudy.process.recording.Program;
import dev.understudy.process.support.Ranges;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Rack;
import dev.understudy.runtime.Preloader;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.service.BoundService;
import dev.understudy.service.IgnoredMarks;
import dev.understudy.service.Service;
import dev.understudy.service.Versions;
import dev.understudy.settings.Tuning;
import dev.understudy.state.StateSettings;
import dev.understudy.workload.scenario.Settings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description =
        "Runs one node in the foreground. SIGTERM makes it hand over its partitions first.")
public final class NodeCommand implements Callable<Integer> {
  private static final long MAX_TURN_GAP_NANOS = 20_000_000;

  /** Room for a worker's caches, and for a call that reads as much as it may. */
  private static final long WORKER_HEAP_BYTES = 1L << 30;

  /** One loop cannot keep more busy. */
  private static final int MOST_USUAL_WORKERS = 8;

  @Mixin private ServerOptions server = new ServerOptions();

  @Option(
      names = "--rack",
      required = true,
      paramLabel = "N",
      description = "Its rack, from 0. Replicas avoid sharing a zone, and then a rack.")
  private int rack;

  @Option(
      names = "--loops",
      paramLabel = "N",
      description = "Loops to run, each with its own partitions, log and port. Default: 1.")
  private int loops = 1;

  @Option(
      names = "--store",
      paramLabel = "memory|disk",
      description = "Where a service's state lives. Default: disk.")
  private @Nullable StoreKind store;

  @Option(
      names = "--skip-state-check",
      description =
          "Start with a new jar or release whatever the stored states are, and answer reads from those that fail the check.")
  private boolean skipsStateCheck;

  @Option(
      names = "--states-passed",
      description = "Start without checking the stored states, since `check-service` has passed.")
  private boolean haveStatesPassed;

  @Option(names = "--sharers", hidden = true, description = "Nodes that run on the same cores.")
  private int sharers = 1;

  @Mixin private ServiceOptions service = new ServiceOptions();

  @Override
  public Integer call() throws Exception {
    return prepare().call();
  }

  /**
   * Its variables must end before the node runs, or they would keep the service's first classes.
   */
  private Callable<Integer> prepare() throws IOException {
    int id = Ranges.require("--id", server.id(), 0, NodeIds.MAX_MACHINE);
    Ranges.require("--rack", rack, 0, Rack.MAX_NUMBER);
    Ranges.require("--loops", loops, 1, NodeIds.MAX_LOOPS);
    Ranges.require("--sharers", sharers, 1, Integer.MAX_VALUE);
    BoundService bound = service.bindCopyIn(server.directory());
    refuseIgnoredMarks(bound);
    Settings settings = server.settings();
    // Earlier releases kept a heap service in memory whatever --store said.
    boolean onDisk =
        Objects.requireNonNullElse(store, StoreKind.of(settings)) == StoreKind.DISK
            && (bound.usesStore() || !DirectoryOwner.saysMemory(server.directory()));
    int workers = onDisk ? (int) settings.number("workers", usualWorkers()) : 1;
    // Only the inbox is known to do what it did in the first release.
    String loggedBy =
        settings.text("logged_by", service.isInbox() ? Versions.name(Versions.UNNAMED) : "");
    MemoryBudget memory = MemoryBudget.ofThisProcess(loops, workers);
    memory.requireEnough(onDisk);
    StateSettings state = memory.fit(Tuning.state(settings)).withLoggedBy(loggedBy);
    List<NodeOptions> options =
        IntStream.range(0, loops)
            .mapToObj(
                loop ->
                    new NodeOptions(
                        NodeIds.of(id, loop),
                        loops,
                        new Rack(server.zone(), rack),
                        server.address(loop),
                        server.managers(),
                        Tuning.timing(settings),
                        memory.fit(Tuning.log(settings)),
                        state,
                        stateCheck()))
            .toList();
    String name = NodeIds.processName(id);
    long turnGapNanos = settings.number("turn_gap", Pacing.DEFAULT_LONGEST_GAP_NANOS);
    if (turnGapNanos > MAX_TURN_GAP_NANOS) {
      throw new IllegalArgumentException(
          "turn_gap must be at most 20ms, or heartbeats would be late");
    }
    if (!onDisk && settings.count("streams", 0) > 0) {
      throw new IllegalArgumentException("the setting streams needs the disk store");
    }
    Service hosted = service.host(bound, server.directory());
    Map<String, Object> actual = new TreeMap<>(settings.values());
    actual.put("store", (onDisk ? StoreKind.DISK : StoreKind.MEMORY).toString());
    actual.put("workers", (long) workers);
    Preloader.loadPackagesOf(
        NodeOptions.class, StateSettings.class, NodeLog.class, NodeIds.class, Environment.class);
    CompilerPriority.lowerWhenDue();

    String description = new NodeStart(bound.classNames(), new Settings(actual)).toText();
    Diagnosis diagnosis = new Diagnosis(settings, id);
    return () ->
        new Server(new Identity(Rights.NODE, id), server, turnGapNanos)
            .whenReady((loop, role) -> role.explainCalls(diagnosis))
            .run(
                "%s --loops %s --store %s"
                    .formatted(name, loops, onDisk ? StoreKind.DISK : StoreKind.MEMORY),
                IntStream.range(0, loops).mapToObj(loop -> "loop-" + loop).toList(),
                RuntimeOptions.DEFAULT_MAX_CONNECTIONS,
                loop -> Program.of(options.get(loop), hosted, onDisk ? workers : 0, description));
  }

  /** A node that has data only warns, since that must always open. */
  private void refuseIgnoredMarks(BoundService bound) throws IOException {
    String complaint = IgnoredMarks.complaintAbout(bound);
    if (complaint != null && !DirectoryOwner.isClaimed(server.directory())) {
      throw new IllegalArgumentException(complaint);
    } else if (complaint != null) {
      System.err.println("WARNING: a node with an empty disk would not start. " + complaint);
    }
  }

  /** Half of the cores are for the loop, the kernel and merges, but two cores gain from two. */
  private long usualWorkers() {
    Runtime machine = Runtime.getRuntime();
    int cores = machine.availableProcessors();
    long fitting =
        Math.min(Math.max(Math.min(2, cores), cores / 2), machine.maxMemory() / WORKER_HEAP_BYTES);
    return Math.max(1, Math.min(MOST_USUAL_WORKERS, fitting / loops / sharers));
  }

  private StartCheck.Policy stateCheck() {
    if (skipsStateCheck) {
      return StartCheck.Policy.TRUST;
    }
    return haveStatesPassed ? StartCheck.Policy.PASSED : StartCheck.Policy.CHECK;
  }
}
