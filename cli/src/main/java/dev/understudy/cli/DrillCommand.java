package dev.understudy.cli;

import dev.understudy.cli.drill.Drill;
import dev.understudy.cli.options.LaunchOptions;
import dev.understudy.cli.options.OutputOptions;
import dev.understudy.cli.options.RunOptions;
import dev.understudy.cli.options.WorkloadOptions;
import dev.understudy.process.support.Ranges;
import dev.understudy.workload.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "drill",
    description = "Runs a scenario on real local processes, and checks every answer.")
final class DrillCommand implements Callable<Integer> {
  @Mixin private RunOptions run = new RunOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Keep the data and logs in this new directory. Default: a temporary one.")
  private @Nullable Path directory;

  @Option(
      names = "--link-mbit",
      paramLabel = "N",
      description = "Limit the link of each node's loop, in each direction.")
  private int linkMbit;

  @Mixin private LaunchOptions launch = new LaunchOptions();
  @Mixin private WorkloadOptions workload = new WorkloadOptions();

  @Override
  public Integer call() throws IOException {
    Scenario scenario = launch.tuning.applyTo(run.scenario());
    Drill drill =
        new Drill(
            scenario, launch, run.seed(), Ranges.require("--link-mbit", linkMbit, 0, 1_000_000));
    return output.print(drill.run(workload.source(launch.service), directory, run.history()));
  }
}
