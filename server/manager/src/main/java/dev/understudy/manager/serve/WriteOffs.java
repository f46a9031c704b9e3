package dev.understudy.manager.serve;

import dev.understudy.manager.decide.OperatorOrders;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Says what is at stake in giving absent nodes up, and when told to, does it. */
final class WriteOffs {
  /** A new leader starts from old verdicts, and has judged every silent node by this time. */
  private static final long SURVEY_NANOS = 5_000_000_000L;

  private final ClusterState state;
  private final Agenda agenda;
  private final Fleet fleet;
  private final OperatorOrders orders;
  private final StatusView view;
  private final long sinceNanos;

  /** What a write-off means for one partition. */
  private enum Stake {
    NONE("have another copy with every write"),
    UNAVAILABLE("are unavailable, and stay so"),
    UNHEARD(
        "stop until `understudy recover`, since the managers have rebooted and not heard that node");

    final String text;

    Stake(String text) {
      this.text = text;
    }
  }

  WriteOffs(
      ClusterState state, Agenda agenda, Fleet fleet, OperatorOrders orders, StatusView view) {
    this.state = state;
    this.agenda = agenda;
    this.fleet = fleet;
    this.orders = orders;
    this.view = view;
    sinceNanos = agenda.now();
  }

  void answer(OperatorMessage.WriteOff request, Consumer<Reply> reply) {
    Set<Integer> machines = new TreeSet<>(request.machines());
    List<Config> unavailable = view.unavailable();
    if (request.absent()) {
      unavailable.forEach(each -> MachineNames.machines(awaitedBy(each)).forEach(machines::add));
    }
    List<NodeView> named =
        fleet.views().stream()
            .filter(node -> machines.contains(NodeIds.machine(node.node())))
            .toList();
    List<NodeView> gone = named.stream().filter(node -> !node.health().isAlive()).toList();
    String objection = objection(request.machines(), named, gone);
    if (isSurveying() && (request.absent() || gone.size() < named.size())) {
      reply.accept(new Progress(false, 1, "the managers are finding out which nodes are absent"));
    } else if (!objection.isEmpty()) {
      reply.accept(new Refused(objection));
    } else if (gone.isEmpty()) {
      reply.accept(new Progress(true, 0, "No partition waits for an absent node."));
    } else {
      writeOff(gone, unavailable, request.confirmed(), reply);
    }
  }

  private void writeOff(
      List<NodeView> gone, List<Config> unavailable, boolean confirmed, Consumer<Reply> reply) {
    Set<Integer> nodes = new TreeSet<>(gone.stream().map(NodeView::node).toList());
    String names = MachineNames.of(nodes, ", ");
    long waiting =
        StatusView.count(
            unavailable.stream()
                .filter(each -> awaitedBy(each).stream().anyMatch(nodes::contains)));
    if (waiting > 0) {
      // It would end no wait, and the node's return would no longer end it either.
      String text =
          "%d partitions wait for %s, which may hold their latest writes, so it cannot be written off. Start it, or run `understudy recover`, which says what going on without it would lose."
              .formatted(waiting, names);
      reply.accept(confirmed ? new Refused(text) : new Progress(true, 0, text));
    } else if (confirmed) {
      String text = "Wrote off " + names + "." + stakes(gone, nodes);
      orders.writeOff(gone, () -> reply.accept(new Progress(true, 0, text)));
    } else {
      String text =
          "This would write off %s.%s\nNothing has changed. To go ahead, repeat the command with --yes"
              .formatted(names, stakes(gone, nodes));
      reply.accept(new Progress(true, 0, text));
    }
  }

  private List<Integer> awaitedBy(Config config) {
    return PartitionWait.of(config, state).absent();
  }

  private boolean isSurveying() {
    return agenda.now() - sinceNanos < SURVEY_NANOS
        && fleet.views().stream()
            .anyMatch(node -> node.health().isAlive() && fleet.link(node) == null);
  }

  private static String objection(List<Integer> machines, List<NodeView> all, List<NodeView> gone) {
    for (int machine : machines) {
      if (all.stream().noneMatch(node -> NodeIds.machine(node.node()) == machine)) {
        return "there is no node:" + machine + " in the cluster";
      } else if (gone.stream().noneMatch(node -> NodeIds.machine(node.node()) == machine)) {
        return "node:" + machine + " is up, and only an absent node can be written off";
      }
    }
    return "";
  }

  private String stakes(List<NodeView> gone, Set<Integer> nodes) {
    Map<Stake, Integer> counts = new EnumMap<>(Stake.class);
    gone.stream()
        .flatMapToInt(node -> Arrays.stream(node.entry().partitions()))
        .distinct()
        .mapToObj(state::config)
        .forEach(each -> counts.merge(stakeOf(each, nodes), each.partitionCount(), Integer::sum));
    StringBuilder text = new StringBuilder();
    counts.forEach((stake, count) -> text.append("\n  " + count + " partitions " + stake.text));
    return text.toString();
  }

  private Stake stakeOf(Config config, Set<Integer> gone) {
    if (view.isUnavailable(config)) {
      return Stake.UNAVAILABLE;
    }
    return state.doubts().awaitedBy(config).stream().anyMatch(gone::contains)
        ? Stake.UNHEARD
        : Stake.NONE;
  }
}
