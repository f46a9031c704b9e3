package dev.understudy.cli;

import dev.understudy.cli.incident.Incident;
import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.Operations;
import dev.understudy.cli.support.Ranges;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.AskHistory;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import dev.understudy.workload.scenario.Scenario;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "incident",
    description =
        "Prints a scenario with the cluster's shape and its recent failures, as the managers saw them.")
final class IncidentCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(
      names = "--minutes",
      paramLabel = "N",
      description = "How far back to look. Default: ${DEFAULT-VALUE}.")
  private int minutes = 60;

  @Override
  public Integer call() {
    long sinceMillis =
        System.currentTimeMillis()
            - TimeUnit.MINUTES.toMillis(Ranges.require("--minutes", minutes, 1, 10_000_000));
    try (Operations operations = cluster.operations()) {
      Status status = operations.status();
      if (status.partitions() == 0) {
        throw new Failure("the cluster has not been laid out yet");
      }
      Scenario scenario =
          Incident.toScenario(status, operations.nodes(), events(operations, sinceMillis));
      System.out.printf(
          "# Cluster %016x, inferred from the managers' history. The workload is a guess.%n",
          status.cluster());
      System.out.print(scenario.toToml());
      System.err.println(
          "Found "
              + scenario.faults().size()
              + " faults. Save this as a file, and run it with `understudy sim FILE`.");
    }
    return 0;
  }

  private static List<Event> events(Operations operations, long sinceMillis) {
    ArrayDeque<Event> oldestFirst = new ArrayDeque<>();
    for (long before = Long.MAX_VALUE; ; ) {
      List<Event> page =
          operations
              .ask(new AskHistory(before, OperatorMessage.MAX_PAGE), OperatorMessage.History.class)
              .events();
      List<Event> recent =
          page.stream().takeWhile(event -> event.wallMillis() >= sinceMillis).toList();
      recent.forEach(oldestFirst::addFirst);
      if (recent.isEmpty() || recent.size() < page.size()) {
        return List.copyOf(oldestFirst);
      }
      before = oldestFirst.element().number();
    }
  }
}
