package dev.understudy.cli;

import dev.understudy.cli.options.OutputOptions;
import dev.understudy.process.code.FixedOrder;
import dev.understudy.process.options.ServiceOptions;
import dev.understudy.process.options.TuningOptions;
import dev.understudy.process.support.Ranges;
import dev.understudy.service.Services;
import dev.understudy.settings.OtherBuild;
import dev.understudy.simulation.Simulation;
import dev.understudy.simulation.Subject;
import dev.understudy.simulation.explore.Explorer;
import dev.understudy.simulation.explore.SavedTrace;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs scenarios in the emulator. */
@Command(
    name = "sim",
    description = "Runs a scenario in the emulator, or explores scenarios drawn from seeds.",
    sortOptions = false)
final class SimCommand implements Callable<Integer> {
  @Parameters(
      arity = "0..1",
      paramLabel = "SCENARIO",
      description = "A scenario file. Exploration adds faults to it.")
  private @Nullable Path file;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Default: 1. Without a file, it also draws the scenario, as exploration does.")
  private @Nullable Long seed;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Write every request and its answer.")
  private @Nullable Path history;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description =
          "Default: all cores for exploration and large fleets. Results do not depend on it.")
  private @Nullable Integer threads;

  @Option(
      names = "--workload",
      paramLabel = "CLASS",
      description = "Your own requests and invariants for the service.")
  private @Nullable String workload;

  @Option(
      names = "--upgrade-from",
      paramLabel = "JAR",
      description =
          "Start with the service in these jars, and have a rolling upgrade to --classpath.")
  private @Nullable String upgradeFrom;

  @Option(
      names = "--weigh",
      description =
          "Report the heap that a node and a manager take at the end, and with --json the work that was priced.")
  private boolean weigh;

  @Option(
      names = "--crowded",
      description =
          "Give each drawn scenario the disk store, auto_streams, and so many partitions that it gets streams.")
  private boolean crowded;

  @Mixin private SimTracing tracing = new SimTracing();
  @Mixin private SimExploration exploration = new SimExploration();
  @Mixin private ServiceOptions service = new ServiceOptions();
  @Mixin private TuningOptions tuning = new TuningOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    // Some locales have digits of their own, which would make a trace depend on where it is taken.
    Locale.setDefault(Locale.ROOT);

    Scenario scenario = file == null ? null : Scenario.read(file);
    if (scenario != null && scenario.origin().isReal()) {
      service.defaultTo(scenario.origin().service());
    }
    if (workload == null) {
      service.requireNoLoneClasspath();
    }
    if (!service.isInbox() || workload != null) {
      fixOrders();
    }
    Subject subject = subject();
    if (threads != null) {
      Ranges.require("--threads", threads, 1, 1024);
    }
    Explorer explorer = new Explorer(subject, scenario).crowded(crowded).adjust(tuning::applyTo);
    if (exploration.isWanted()) {
      if (seed != null || history != null || tracing.isWanted()) {
        throw new IllegalArgumentException(
            "--seed, --history and tracing are for a single run, not for --explore");
      }
      List<String> arguments = new ArrayList<>(service.arguments());
      if (workload != null) {
        arguments.add("--workload=" + workload);
      }
      if (upgradeFrom != null) {
        arguments.add("--upgrade-from=" + upgradeFrom);
      }
      return exploration.run(
          threads == null ? explorer : explorer.threads(threads), arguments, output.json());
    }
    if (scenario == null && seed == null) {
      throw new IllegalArgumentException("give a scenario file, or --explore --seeds A..B");
    }
    long chosen = seed == null ? 1 : seed;
    Scenario actual = scenario == null ? explorer.scenario(chosen) : tuning.applyTo(scenario);
    if (history != null) {
      // A path that cannot be written should not cost a whole run.
      Files.writeString(history, "");
    }
    Supplier<Simulation> simulation =
        () -> {
          Simulation made =
              new Simulation(actual, subject, chosen)
                  .history(history)
                  .weigh(weigh)
                  .progress(System.err::println);
          return threads == null ? made : made.threads(threads);
        };
    Report report = tracing.run(simulation, actual.fleet().partitions()).report();
    if (file != null) {
      SavedTrace.doubtOf(file, chosen, report).ifPresent(System.err::println);
    }
    return output.print(report);
  }

  private static void fixOrders() {
    try {
      FixedOrder.install();
    } catch (IOException | LinkageError impossible) {
      System.err.println(
          "Note: a run that goes through Set.of or Map.of may not replay, since this JVM cannot fix their order: "
              + impossible);
    }
  }

  private Subject subject() {
    List<Class<?>> latest = service.implementations();
    Class<?> requests = workload == null ? null : service.load(workload);
    return upgradeFrom == null
        ? Subject.of(latest, service.settings(), requests)
        : Subject.of(
                OtherBuild.load(latest, Services.loaderOf(latest), upgradeFrom),
                service.settings(),
                requests)
            .upgradedTo(latest);
  }
}
