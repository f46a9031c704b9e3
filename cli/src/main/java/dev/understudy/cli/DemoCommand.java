package dev.understudy.cli;

import dev.understudy.cli.drill.Drill;
import dev.understudy.cli.options.LaunchOptions;
import dev.understudy.cli.options.OutputOptions;
import dev.understudy.cli.options.WorkloadOptions;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "demo",
    description =
        "Starts a local cluster, loads it, kills a rack, shows the recovery and checks every answer.")
final class DemoCommand implements Callable<Integer> {
  private static final String SCENARIO =
      """
      [fleet]
      nodes = 6
      racks = 3
      managers = 3
      partitions = 120

      [workload]
      users = 5000
      clients = 2
      rate = 1000
      warmup = "3s"
      duration = "15s"

      [[fault]]
      at = "3s"
      do = "kill"
      target = "rack:1"
      for = "5s"

      [expect]
      longest_write_wait_ms = 15_000
      unanswered = 0
      """;

  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    System.err.println(
        "A chat inbox on nine real processes. Under load, one rack of three is killed, and 5 s later restarted.");
    LaunchOptions launch = new LaunchOptions();
    Report report =
        new Drill(Scenario.parse(SCENARIO), launch, 1, 0)
            .run(new WorkloadOptions().source(launch.service), null, null);
    return output.print(report);
  }
}
