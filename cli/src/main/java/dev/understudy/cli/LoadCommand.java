package dev.understudy.cli;

import dev.understudy.cli.backup.CallLine;
import dev.understudy.cli.backup.Partitions;
import dev.understudy.cli.backup.StuckCalls;
import dev.understudy.cli.cluster.Cores;
import dev.understudy.cli.load.ClusterWatch;
import dev.understudy.cli.load.LoadRun;
import dev.understudy.cli.load.StartFile;
import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.cli.options.OutputOptions;
import dev.understudy.cli.options.RunOptions;
import dev.understudy.cli.options.WorkloadOptions;
import dev.understudy.cli.support.Operations;
import dev.understudy.env.Rights;
import dev.understudy.process.options.ServiceOptions;
import dev.understudy.process.options.TuningOptions;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import dev.understudy.workload.load.Part;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "load",
    description =
        "Runs a scenario's workload, without its faults, against a running cluster, and checks every answer.")
final class LoadCommand implements Callable<Integer> {
  private static final Duration SERVING_LIMIT = Duration.ofSeconds(30);

  @Mixin private RunOptions run = new RunOptions();
  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "Run one of N shares, each with its own users; `merge` joins their reports.")
  private String part = "1/1";

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "Start the warm-up then, so that parts run side by side.")
  private @Nullable Long startAtSeconds;

  @Option(
      names = "--start-file",
      paramLabel = "FILE",
      description =
          "After the preload, wait for this file to hold the start in Unix seconds. With a rate and a number of seconds after it, run such a round and wait again, until it holds `end`.")
  private @Nullable Path startFile;

  @Mixin private TuningOptions tuning = new TuningOptions();
  @Mixin private ServiceOptions service = new ServiceOptions();
  @Mixin private WorkloadOptions workload = new WorkloadOptions();

  @Override
  public Integer call() throws IOException {
    Scenario scenario = tuning.applyTo(run.scenario());
    if (startFile != null && startAtSeconds != null) {
      throw new IllegalArgumentException("give either --start-at or --start-file");
    }
    Part share = Part.parse(part);
    Path history = run.history();
    LoadRun.Source source = workload.source(service);
    Cores.keepOffNodesOf(cluster.bareAddress().toString());
    try (Operations operations = cluster.operations()) {
      operations.status();
      operations.await("the partitions serve", LoadCommand::isUsable, SERVING_LIMIT, () -> {});
      try (ClusterWatch watch = new ClusterWatch(operations);
          LoadRun load =
              new LoadRun(
                  scenario,
                  source,
                  share,
                  run.seed(),
                  cluster.managers(),
                  cluster.security(Rights.OPERATOR),
                  null,
                  cluster.clientSettings())) {
        // Each of several parts would have to read the logs of all.
        if (share.count() == 1) {
          load.followLogs(
              cluster.managers(),
              cluster.security(Rights.OPERATOR),
              operations.status().partitions());
        } else {
          load.watchFailedCalls(this::failedCalls);
        }
        load.claimUsers();
        load.preload();
        if (startFile != null) {
          follow(startFile, load, watch, share);
        } else {
          load.run(
              System.nanoTime() + (startAtSeconds == null ? 0 : nanosUntil(startAtSeconds)), watch);
          showUnchecked(load, share);
        }
        return output.print(named(load.finish(watch, history), share));
      }
    }
  }

  private Set<CallLine> failedCalls() {
    Set<CallLine> found = ConcurrentHashMap.newKeySet();
    try (Partitions partitions = new Partitions(cluster, SERVING_LIMIT)) {
      new StuckCalls(partitions).treatFailed(null, StuckCalls.Remedy.NONE, found::add);
    }
    return found;
  }

  /** In a large fleet, a few partitions are changing their primary at any moment. */
  private static boolean isUsable(Status status) {
    return status.partitions() > 0
        && status.partitions() - status.serving() <= status.partitions() / 100;
  }

  private static void follow(Path file, LoadRun load, ClusterWatch watch, Part share)
      throws IOException {
    StartFile.Step step = StartFile.await(file);
    for (; step instanceof StartFile.Round round; step = StartFile.await(file)) {
      load.changeTraffic((double) round.rate(), TimeUnit.SECONDS.toNanos(round.seconds()));
      load.run(System.nanoTime() + nanosUntil(round.unixSeconds()), watch);
      showUnchecked(load, share);
    }
    if (step instanceof StartFile.Whole whole) {
      load.restoreTraffic();
      load.run(System.nanoTime() + nanosUntil(whole.unixSeconds()), watch);
      showUnchecked(load, share);
    }
  }

  /** The figures of a large run are wanted long before its check ends. */
  private static void showUnchecked(LoadRun load, Part share) {
    if (share.count() > 1) {
      System.err.println(named(load.unchecked(), share).toJson());
    } else {
      System.err.println(load.unchecked().summary());
    }
  }

  private static Report named(Report report, Part share) {
    return share.count() == 1 ? report : report.with(MergeCommand.PART, share.toString());
  }

  private static long nanosUntil(long unixSeconds) {
    long millis = TimeUnit.SECONDS.toMillis(unixSeconds) - System.currentTimeMillis();
    if (millis < 0 || millis > TimeUnit.DAYS.toMillis(1)) {
      throw new IllegalArgumentException(
          "--start-at must lie within a day after the load is ready, but was "
              + millis / 1000.0
              + " s from then");
    }
    System.err.println("Ready; starting in " + millis / 1000 + " s");
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
