package dev.understudy.cli;

import dev.understudy.cli.backup.Partitions;
import dev.understudy.cli.backup.SavedBackup;
import dev.understudy.cli.backup.StoredStates;
import dev.understudy.cli.backup.StoredStates.Demands;
import dev.understudy.cli.backup.storage.Storage;
import dev.understudy.cli.cluster.LocalCluster;
import dev.understudy.cli.cluster.LocalProcess;
import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.Operations;
import dev.understudy.env.Rights;
import dev.understudy.process.options.ServiceOptions;
import dev.understudy.process.options.TuningOptions;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.runtime.Security;
import dev.understudy.service.BoundService;
import dev.understudy.service.schema.Schema;
import dev.understudy.settings.Tuning;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "check-service",
    description = {
      "Says whether a cluster would admit a node with this service and this release,",
      "and whether that node could write to every stored state. It changes nothing."
    },
    defaultValueProvider = CheckServiceCommand.WithOptionalCluster.class)
final class CheckServiceCommand implements Callable<Integer> {
  private static final String CLUSTER = "--cluster";

  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private ServiceOptions service = new ServiceOptions();

  @Option(
      names = "--from",
      paramLabel = "DIR",
      description = "Check this backup, in place of a running cluster.")
  private @Nullable Storage backup;

  @Option(
      names = "--call-time",
      paramLabel = "TIME",
      description = "The nodes' call_time, if it is set. Default: 5s.")
  private @Nullable String callTime;

  /** Other commands require that option. One that has a default may be left out. */
  static final class WithOptionalCluster implements IDefaultValueProvider {
    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
      return argument instanceof OptionSpec option && option.longestName().equals(CLUSTER)
          ? ""
          : null;
    }
  }

  /** The same check, for the commands that start this machine's nodes. */
  static final class BeforeStart {
    @Option(
        names = "--skip-state-check",
        description = "Do not check the stored states, and answer reads from those that fail.")
    private boolean isSkipped;

    @Option(
        names = "--states-passed",
        description =
            "Do not check them, since `check-service` has passed for this jar and release.")
    private boolean hasPassed;

    /** Unless the states have passed or are not to be checked, each node checks its own. */
    List<LocalProcess> start(LocalCluster cluster, List<LocalProcess> processes)
        throws IOException {
      if (isSkipped || hasPassed) {
        cluster.skipStateCheck(hasPassed);
      }
      return cluster.start(processes);
    }

    /** Partitions that do not serve cannot be checked, and may need the nodes that start here. */
    void checkStatesIfServing(LocalCluster cluster, Operations operations) throws IOException {
      if (isDue(cluster) && isServing(operations)) {
        checkStates(cluster);
      }
    }

    private boolean isDue(LocalCluster cluster) throws IOException {
      return !isSkipped && !hasPassed && savesStates(cluster.service());
    }

    /** Managers that have no leader may be waiting for those nodes too. */
    private static boolean isServing(Operations operations) {
      try {
        return Operations.isUp(operations.status());
      } catch (Failure unanswered) {
        System.err.println(
            "Each node will check its own stored states: " + unanswered.getMessage());
        return false;
      }
    }

    /** The partitions must be serving. Code that this release already runs is not checked again. */
    void checkStates(LocalCluster cluster) throws IOException {
      if (!isDue(cluster)) {
        return;
      }
      ServiceOptions service = cluster.service();
      Security security = cluster.security(Rights.OPERATOR);
      try (Partitions partitions =
          new Partitions(
              cluster.operations(),
              cluster.shape().managerAddresses(),
              security,
              Partitions.USUAL_PATIENCE)) {
        if (partitions.featureLevel < Levels.FOURTH
            || !partitions.schema.lineage().isCurrent(versionOf(service))) {
          // From that level on, a new release does not make a listed hash table any worse.
          Demands demands =
              demands(cluster.tuning(), /* foresees= */ partitions.featureLevel < Levels.THIRD);
          System.err.println(check(partitions, service, demands));
        }
      }
      hasPassed = true;
    }
  }

  @Override
  public Integer call() throws IOException {
    if (spec.commandLine().getParseResult().hasMatchedOption(CLUSTER) == (backup != null)) {
      throw new IllegalArgumentException("give either --cluster or --from");
    }
    Demands demands =
        demands(
            callTime == null ? List.of() : List.of("--set=call_time=" + callTime),
            /* foresees= */ true);
    if (backup != null) {
      try (SavedBackup saved = new SavedBackup(backup)) {
        System.out.println(verdict(StoredStates.check(saved, service.bind(), demands)));
      }
      return 0;
    }
    try (Operations operations = cluster.operations()) {
      operations.requireAdmissible(service);
    }
    if (savesStates(service)) {
      try (Partitions partitions = new Partitions(cluster, Partitions.USUAL_PATIENCE)) {
        System.out.println(check(partitions, service, demands));
      }
    }
    System.out.println("The cluster would admit a node with this service.");
    return 0;
  }

  private static Demands demands(List<String> tuning, boolean foresees) {
    TuningOptions options =
        CommandLine.populateCommand(new TuningOptions(), tuning.toArray(String[]::new));
    return new Demands(Tuning.state(options.settings()).calls().timeNanos(), foresees);
  }

  private static boolean savesStates(ServiceOptions service) {
    BoundService code = service.bind();
    return code.hasKeyState() || !code.usesStore();
  }

  private static long versionOf(ServiceOptions service) throws IOException {
    return Schema.decode(service.schema()).version();
  }

  private static String check(Partitions partitions, ServiceOptions service, Demands demands)
      throws IOException {
    BoundService code = service.bind();
    if (!code.usesStore()
        && partitions.featureLevel < Levels.THIRD
        && partitions.schema.version() != versionOf(service)) {
      throw new Failure(
          "until every node has this jar, this release would run the present one, which is not checked here."
              + " Change a HeapState service first, with the release that runs now, and the release afterwards.");
    }
    return verdict(StoredStates.check(partitions, code, demands, BackupCommands.scratch()));
  }

  private static String verdict(long states) {
    return "The service can write to all %,d stored states.".formatted(states);
  }
}
