package dev.understudy.cli;

import dev.understudy.cli.backup.Partitions;
import dev.understudy.cli.incident.Incident;
import dev.understudy.cli.incident.LoggedCalls;
import dev.understudy.cli.incident.NodeEvidence;
import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.cli.support.Operations;
import dev.understudy.process.NodeStart;
import dev.understudy.process.support.Ranges;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.AskHistory;
import dev.understudy.protocol.operations.OperatorMessage.NodeStatus;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import dev.understudy.workload.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "incident",
    description =
        "Prints a scenario with the cluster's shape, settings, recent failures and real calls, for `sim --explore`.")
final class IncidentCommand implements Callable<Integer> {
  private static final int MOST_PARTITIONS_UNASKED = 256;

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(
      names = "--minutes",
      paramLabel = "N",
      description = "How far back to look. Default: ${DEFAULT-VALUE}.")
  private int minutes = 60;

  @Option(
      names = "--key",
      paramLabel = "K",
      description =
          "A key that showed the symptom. Only such keys' partitions give calls. Default: all, up to 256.")
  private Set<String> keys = new TreeSet<>();

  @Override
  public Integer call() {
    long sinceMillis =
        System.currentTimeMillis()
            - TimeUnit.MINUTES.toMillis(Ranges.require("--minutes", minutes, 1, 10_000_000));
    try (Operations operations = cluster.operations();
        Partitions partitions = new Partitions(cluster, Duration.ZERO)) {
      Status status = operations.status();
      List<NodeStatus> fleet = operations.nodes();
      Incident incident = Incident.of(status, fleet, events(operations, sinceMillis));
      NodeEvidence nodeEvidence = new NodeEvidence(partitions);
      NodeStart start = nodeEvidence.start(fleet);
      LoggedCalls calls =
          new LoggedCalls(partitions.schema, keys, incident.moments(), System.currentTimeMillis());
      ObjIntConsumer<Entry> recent =
          (entry, partition) -> {
            if (entry.wallMillis() >= sinceMillis) {
              calls.add(partition, entry);
            }
          };
      for (int partition : nodeEvidence.readLogs(involved(partitions.count), recent)) {
        System.err.println(
            "No member of partition " + partition + " answers, so its calls are missing.");
      }
      if (status.policy() == null) {
        System.err.println(
            "The managers are of an earlier release: add their copy_delay and regroup yourself.");
      }
      if (calls.erasures() > 0) {
        System.err.println("An operator has erased keys, which the scenario leaves out.");
      }
      Scenario scenario = incident.toScenario(start, partitions.schema, calls);
      System.out.printf(
          "# Cluster %016x. The faults are inferred from the managers' history.%n",
          status.cluster());
      System.out.print(scenario.toToml());
      System.err.printf(
          "Found %d faults, and kept %,d of %,d logged calls. Save this as a file, and run `understudy sim FILE --explore`.%n",
          scenario.faults().size(), scenario.origin().calls().size(), calls.seen());
    }
    return 0;
  }

  private int[] involved(int partitions) {
    if (keys.isEmpty() && partitions > MOST_PARTITIONS_UNASKED) {
      throw new IllegalArgumentException(
          "this cluster has %d partitions: name a key that showed the symptom, with --key"
              .formatted(partitions));
    }
    return keys.isEmpty()
        ? IntStream.range(0, partitions).toArray()
        : keys.stream()
            .mapToInt(key -> Partitioning.partitionOf(key, partitions))
            .distinct()
            .toArray();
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
