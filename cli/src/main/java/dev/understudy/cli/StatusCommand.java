package dev.understudy.cli;

import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.cli.options.OutputOptions;
import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.Operations;
import dev.understudy.process.support.Json;
import dev.understudy.protocol.GroupLag;
import dev.understudy.protocol.KeyLoad;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage.AskHistory;
import dev.understudy.protocol.operations.OperatorMessage.AskKey;
import dev.understudy.protocol.operations.OperatorMessage.AskStatus;
import dev.understudy.protocol.operations.OperatorMessage.CopyStatus;
import dev.understudy.protocol.operations.OperatorMessage.DiskStatus;
import dev.understudy.protocol.operations.OperatorMessage.History;
import dev.understudy.protocol.operations.OperatorMessage.Leaderless;
import dev.understudy.protocol.operations.OperatorMessage.ManagerStatus;
import dev.understudy.protocol.operations.OperatorMessage.NodeStatus;
import dev.understudy.protocol.operations.OperatorMessage.PartitionStatus;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Shows what serves, what is being repaired, and where a key lives.")
final class StatusCommand implements Callable<Integer> {
  private static final int SHOWN = 10;
  private static final int SHOWN_MOVES = 5;
  private static final int SEARCHED_EVENTS = 100;

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--key", paramLabel = "K", description = "Also show this key's partition.")
  private @Nullable String key;

  @Option(names = "--nodes", description = "Also list every node.")
  private boolean listNodes;

  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() {
    try (Operations operations = cluster.operations()) {
      Reply reply = operations.send(new AskStatus(), Duration.ofSeconds(10)).join();
      if (reply instanceof Refused refused) {
        throw new Failure(refused.reason());
      } else if (reply instanceof Leaderless waiting) {
        System.out.println(output.json() ? Json.line(fields(waiting)) : waiting.explanation());
        return 1;
      }
      Status status = (Status) reply;
      PartitionStatus partition =
          key == null ? null : operations.ask(new AskKey(key), PartitionStatus.class);
      List<NodeStatus> nodes = listNodes ? operations.nodes() : List.of();
      List<String> moves = recentMoves(operations);
      if (output.json()) {
        Map<String, @Nullable Object> fields = fields(status, partition);
        fields.put("moves", moves);
        if (listNodes) {
          fields.put("node_list", nodes);
        }
        System.out.println(Json.line(fields));
      } else {
        print(status, partition);
        moves.forEach(move -> System.out.println("Moved at " + move));
        nodes.forEach(StatusCommand::print);
      }
    }
    return 0;
  }

  /** The latest moves of primaries for balance, with their times and reasons. */
  private static List<String> recentMoves(Operations operations) {
    return operations
        .ask(new AskHistory(Long.MAX_VALUE, SEARCHED_EVENTS), History.class)
        .events()
        .stream()
        .filter(Event::isMoveForBalance)
        .limit(SHOWN_MOVES)
        .map(
            event ->
                Instant.ofEpochMilli(event.wallMillis()).truncatedTo(ChronoUnit.SECONDS)
                    + ": "
                    + event.reason())
        .toList();
  }

  private static Map<String, @Nullable Object> fields(Leaderless waiting) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("manager_leader", null);
    fields.put(
        "awaited",
        Stream.concat(
                waiting.awaitedManagers().stream().map(id -> "manager:" + id),
                waiting.awaitedMachines().stream().map(machine -> "node:" + machine))
            .toList());
    fields.put("warnings", List.of(waiting.explanation()));
    return fields;
  }

  private static Map<String, @Nullable Object> fields(
      Status status, @Nullable PartitionStatus partition) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("partitions", status.partitions());
    fields.put("serving", status.serving());
    fields.put("under_replicated", status.underReplicated());
    fields.put("manager_leader", "manager:" + status.leader());
    if (partition != null) {
      fields.put("partition", partition.partition());
      fields.put("primary", name(partition.primary()));
      fields.put("backups", names(partition.backups()));
      fields.put("stand_in", name(partition.standIn()));
      fields.put("learners", names(partition.learners()));
      fields.put("note", partition.note());
    }
    fields.put("cluster", "%016x".formatted(status.cluster()));
    fields.put("cluster_address", Operations.addressOf(status));
    fields.put("feature_level", status.featureLevel());
    fields.put("unavailable", status.unavailable());
    fields.put("awaited", status.awaitedMachines().stream().map(NodeIds::processName).toList());
    fields.put("restoring", status.restoring());
    fields.put(
        "standby_lag_ms", status.standby().following() == 0 ? null : status.standby().lagMillis());
    fields.put("standby", status.standby());
    fields.put("messages_waiting", status.laterCalls().waitingMessages());
    fields.put("calls_put_off", status.laterCalls().putOff());
    fields.put("calls_failed", status.laterCalls().failed());
    fields.put("timers_paused", status.laterCalls().pausedPartitions());
    fields.put("consumers", consumers(status));
    fields.put("alone", status.alone());
    fields.put("nodes", status.nodes());
    fields.put("nodes_up", status.nodesUp());
    fields.put("disk", status.disk());
    fields.put("nodes_nearly_full", status.nearlyFull());
    fields.put("reconfigurations", status.reconfigurations());
    fields.put("requests_per_s", status.requestsPerSecond());
    fields.put("hot_keys", hotKeys(status));
    fields.put("copies_running", status.copiesRunning());
    fields.put("copies_waiting", status.copiesWaiting());
    fields.put("copies_finished", status.fullCopies());
    fields.put("repair_s", status.repairSeconds() < 0 ? null : status.repairSeconds());
    fields.put("copies", status.copies());
    fields.put("managers", status.managers());
    fields.put("racks", status.racks());
    fields.put("troubled_nodes", status.troubledNodes());
    fields.put("warnings", status.warnings());
    return fields;
  }

  private static Map<String, ConsumerGroup> consumers(Status status) {
    Map<String, ConsumerGroup> groups = new LinkedHashMap<>();
    for (GroupLag each : status.laterCalls().groups()) {
      groups.put(each.group(), new ConsumerGroup(each.lagMillis(), each.failed(), each.dropped()));
    }
    return groups;
  }

  private record ConsumerGroup(long lagMs, long failed, long dropped) {}

  private static void print(Status status, @Nullable PartitionStatus partition) {
    System.out.printf(
        "Cluster %016x, led by manager:%d, at feature level %d%n",
        status.cluster(), status.leader(), status.featureLevel());
    System.out.println(
        Operations.summary(status) + ", " + status.requestsPerSecond() + " requests/s");
    System.out.println("Disks: " + space(status.disk()));
    System.out.println("Address: " + Operations.addressOf(status));
    if (status.standby().following() > 0) {
      System.out.printf("A standby, %,d ms behind its source%n", status.standby().lagMillis());
    }
    consumers(status)
        .forEach(
            (name, group) ->
                System.out.printf(
                    "Consumer group %s: %,d ms behind, %,d events set aside, %,d expired unread%n",
                    name, group.lagMs, group.failed, group.dropped));
    status.warnings().forEach(warning -> System.out.println("WARNING: " + warning));
    for (ManagerStatus manager : status.managers()) {
      if (!manager.reachable() || !manager.voter()) {
        System.out.printf(
            "  manager:%d at %s is %s%n",
            manager.id(), manager.address(), manager.reachable() ? "catching up" : "unreachable");
      }
    }
    status.troubledNodes().stream()
        .limit(SHOWN)
        .forEach(
            node ->
                System.out.printf(
                    "  %s at %s in %s is %s%n",
                    name(node.node()),
                    node.address(),
                    new Rack(node.zone(), node.rack()),
                    node.state()));
    status.unavailablePartitions().stream()
        .limit(SHOWN)
        .forEach(
            each ->
                System.out.printf(
                    "  partition %d is unavailable: %s%n", each.partition(), each.note()));
    for (KeyLoad hot : hotKeys(status).stream().limit(SHOWN).toList()) {
      System.out.printf(
          "  hot key %s in partition %d: %d requests/s%n",
          Json.escaped(hot.key()), hot.partition(), hot.requestsPerSecond());
    }
    if (status.copiesRunning() + status.copiesWaiting() > 0) {
      System.out.printf(
          "%d copies running, %d waiting%s%n",
          status.copiesRunning(), status.copiesWaiting(), timeLeft(status.repairSeconds()));
      for (CopyStatus copy : status.copies().stream().limit(SHOWN).toList()) {
        System.out.printf(
            "  %s to %s: %d of %d MB%s%n",
            copy.name().isEmpty() ? "partition " + copy.partition() : copy.name(),
            name(copy.to()),
            copy.receivedBytes() / 1_000_000,
            copy.totalBytes() / 1_000_000,
            timeLeft(copy.secondsLeft()));
      }
    }
    if (partition != null) {
      System.out.printf(
          "Partition %d: primary %s, backups %s %s%n",
          partition.partition(),
          Objects.requireNonNullElse(name(partition.primary()), "none"),
          names(partition.backups()),
          partition.note());
    }
  }

  private static void print(NodeStatus node) {
    System.out.printf(
        "%-10s rack %-3d %-21s %-8s %5d replicas %5d primaries %8d requests/s  zone %d  %s%n",
        name(node.node()),
        node.rack(),
        node.address(),
        node.state(),
        node.replicas(),
        node.primaries(),
        node.requestsPerSecond(),
        node.zone(),
        node.disk() == null ? "" : space(node.disk()));
  }

  private static String space(DiskStatus disk) {
    return "%,d MB used, %,d MB free, of which %,d MB are reserve"
        .formatted(
            disk.usedBytes() / 1_000_000,
            disk.freeBytes() / 1_000_000,
            Math.min(disk.freeBytes(), disk.reserveBytes()) / 1_000_000);
  }

  private static List<KeyLoad> hotKeys(Status status) {
    return status.hotPartitions().stream()
        .flatMap(partition -> partition.hotKeys().stream())
        .sorted(Comparator.comparingLong(KeyLoad::requestsPerSecond).reversed())
        .toList();
  }

  private static String timeLeft(long seconds) {
    return seconds < 0 ? "" : ", about " + seconds + " s left";
  }

  private static @Nullable String name(int node) {
    return node == NodeIds.NONE ? null : NodeIds.processName(node);
  }

  private static List<String> names(List<Integer> nodes) {
    return nodes.stream()
        .sorted(Comparator.comparing(NodeIds::machine))
        .map(NodeIds::processName)
        .toList();
  }
}
