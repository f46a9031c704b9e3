package dev.understudy.cli;

import dev.understudy.cli.cluster.ClusterLayout;
import dev.understudy.cli.cluster.LocalCluster;
import dev.understudy.cli.cluster.LocalProcess;
import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.Operations;
import dev.understudy.cli.support.ProcessNames;
import dev.understudy.node.keeper.LogKeeper;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.ManagerStatus;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import dev.understudy.workload.scenario.ProcessId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cluster",
    description = "Starts, stops and maintains this machine's processes.",
    subcommands = ClusterUpCommand.class)
final class ClusterCommand {
  private static final Duration RECOVERY_LIMIT = Duration.ofMinutes(30);

  /** The directory of an existing cluster. */
  static final class Directory {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "D",
        description = "The directory given to `cluster up`.")
    private Path path = Path.of("");
  }

  @Command(name = "down", description = "Stops the processes and keeps their data.")
  int down(@Mixin Directory directory) throws IOException {
    try (LocalCluster cluster = LocalCluster.toStop(directory.path)) {
      cluster.stopAll();
      System.err.println("Stopped. The data stays in " + cluster.root());
    }
    return 0;
  }

  @Command(
      name = "restart",
      description =
          "Restarts processes one at a time, each after a handover and only while the cluster is whole.")
  int restart(
      @Mixin Directory directory,
      @Option(
              names = "--by-rack",
              description =
                  "A rack at a time. Run it on every machine at once: the managers give the turns.")
          boolean byRack,
      @Mixin CheckServiceCommand.BeforeStart check,
      @Parameters(
              paramLabel = "PROCESS",
              arity = "0..*",
              description = "Such as node:3. Default: the nodes, then the managers.")
          @Nullable List<String> names)
      throws IOException {
    try (LocalCluster cluster = LocalCluster.in(directory.path);
        Operations operations = cluster.operations()) {
      List<LocalProcess> chosen =
          names == null
              ? cluster.processes().stream()
                  .sorted(Comparator.comparing(process -> !process.isNode()))
                  .toList()
              : names.stream().map(name -> cluster.process(ProcessNames.machine(name))).toList();
      if (cluster.shouldAnswer()) {
        // It also fails if they cannot work with this release, which would convert a node's files.
        cluster.checkService(operations);
        if (cluster.hasStoppedNode()) {
          check.checkStatesIfServing(cluster, operations);
        }
      }
      // Waiting for a whole cluster here would make this machine miss its rack's turn.
      Predicate<Status> mayGoOn = byRack ? status -> true : ClusterCommand::canSpareOne;
      // An interrupted run may have left one process stopped.
      cluster.await(operations, check.start(cluster, cluster.processes()), mayGoOn, RECOVERY_LIMIT);
      if (chosen.stream().anyMatch(LocalProcess::isNode)) {
        check.checkStates(cluster);
      }
      Map<String, List<LocalProcess>> groups = new LinkedHashMap<>();
      for (LocalProcess process : chosen) {
        String group = byRack ? groupOf(process, cluster.shape()) : process.name();
        groups.computeIfAbsent(group, absent -> new ArrayList<>()).add(process);
      }
      int done = 0;
      for (var group : groups.entrySet()) {
        if (byRack) {
          operations.complete(new OperatorMessage.TakeTurn(group.getKey()));
        }
        if (group.getValue().stream().anyMatch(LocalProcess::isNode)) {
          cluster.checkService(operations);
        }
        System.err.printf("Restarting %s (%d of %d)%n", group.getKey(), ++done, groups.size());
        LocalProcess.stop("TERM", group.getValue());
        cluster.await(operations, check.start(cluster, group.getValue()), mayGoOn, RECOVERY_LIMIT);
      }
      cluster.await(operations, List.of(), ClusterCommand::canSpareOne, RECOVERY_LIMIT);
      System.out.println("Restarted " + chosen.size() + " processes.");
    }
    return 0;
  }

  @Command(
      name = "remove",
      description =
          "Moves everything off a node, takes it out of the cluster and stops it. Its files stay.")
  int remove(
      @Mixin Directory directory,
      @Parameters(paramLabel = "NODE", description = "Such as node:3.") String name)
      throws IOException {
    try (LocalCluster cluster = LocalCluster.in(directory.path);
        Operations operations = cluster.operations()) {
      int machine = ProcessNames.index(ProcessId.Role.NODE, name);
      LocalProcess node = cluster.process(new ProcessId(ProcessId.Role.NODE, machine));
      System.out.println(operations.complete(new OperatorMessage.RemoveNode(machine)).text());
      LocalProcess.stop("KILL", List.of(node));
      cluster.forget(node);
    }
    return 0;
  }

  @Command(
      name = "replace-manager",
      description =
          "Stops a manager, sets its directory aside, and has an empty one take its seat.")
  int replaceManager(
      @Mixin Directory directory,
      @Parameters(paramLabel = "MANAGER", description = "Such as manager:1.") String name)
      throws IOException {
    try (LocalCluster cluster = LocalCluster.in(directory.path);
        Operations operations = cluster.operations()) {
      int id = ProcessNames.index(ProcessId.Role.MANAGER, name);
      LocalProcess manager = cluster.process(new ProcessId(ProcessId.Role.MANAGER, id));
      List<ManagerStatus> seats = operations.status().managers();
      if (2
              * seats.stream()
                  .filter(seat -> seat.id() != id && seat.voter() && seat.reachable())
                  .count()
          <= seats.stream().filter(ManagerStatus::voter).count()) {
        throw new Failure(
            "without " + manager.name() + " no majority of the managers would be left");
      }
      operations.complete(new OperatorMessage.RemoveManager(id, true));
      LocalProcess.stop("KILL", List.of(manager));
      boolean needsKeptLogs = operations.status().alone() > 0;
      if (Files.exists(manager.directory())) {
        Path aside = Path.of(manager.directory() + ".replaced-" + System.currentTimeMillis());
        Files.move(manager.directory(), aside);
        Path keptLogs = aside.resolve(LogKeeper.DIRECTORY);
        if (needsKeptLogs && Files.exists(keptLogs)) {
          // They may be the only second copy of acknowledged writes.
          Files.move(
              keptLogs, Files.createDirectory(manager.directory()).resolve(LogKeeper.DIRECTORY));
        }
      }
      cluster.start(List.of(manager));
      System.out.println(
          operations
              .complete(new OperatorMessage.AddManager(id, cluster.addressesOf(manager).get(0)))
              .text());
    }
    return 0;
  }

  /** With fewer racks than replicas, a rack holds several of a partition's. */
  private static String groupOf(LocalProcess process, ClusterLayout shape) {
    return process.isNode() && shape.racks() >= shape.replicas()
        ? "rack " + process.place().rack()
        : process.name();
  }

  private static boolean canSpareOne(Status status) {
    return Operations.isWhole(status)
        && status.managers().stream().allMatch(seat -> seat.voter() && seat.reachable());
  }
}
