package dev.understudy.manager.serve;

import dev.understudy.manager.decide.Planner;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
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
  private final Planner planner;
  private final StatusView view;
  private final long sinceNanos;

  /** What a write-off means for one partition. */
  private enum Stake {
    NONE("have another copy with every write"),
    DOUBTED_COPIES(
        "go on from rebooted nodes; writes are lost only if all of those run on old images of their disks"),
    STILL_WAITING("still wait for other nodes"),
    NO_STATE(
        "keep only members that lack the state, and stay unavailable until a node with it returns, or `understudy recover`"),
    NO_MEMBER("have no member left, and stay unavailable until `understudy recover`");

    final String text;

    Stake(String text) {
      this.text = text;
    }
  }

  WriteOffs(ClusterState state, Agenda agenda, Fleet fleet, Planner planner, StatusView view) {
    this.state = state;
    this.agenda = agenda;
    this.fleet = fleet;
    this.planner = planner;
    this.view = view;
    sinceNanos = agenda.now();
  }

  void answer(OperatorMessage.WriteOff request, Consumer<Reply> reply) {
    Set<Integer> machines = new TreeSet<>(request.machines());
    if (request.absent()) {
      machines.addAll(view.awaitedForEvidence());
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
      List<Integer> nodes = gone.stream().map(NodeView::node).toList();
      String names = Wait.names(nodes, ", ");
      String stakes = stakes(gone, new TreeSet<>(nodes));
      if (request.confirmed()) {
        String text = "Wrote off " + names + "." + stakes;
        planner.writeOff(gone, () -> reply.accept(new Progress(true, 0, text)));
      } else {
        String text =
            "This would write off %s.%s\nMake sure that they are down, and not only cut off from the managers.\nNothing has changed. To go ahead, repeat the command with --yes"
                .formatted(names, stakes);
        reply.accept(new Progress(true, 0, text));
      }
    }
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
        .forEach(each -> counts.merge(stakeOf(state.config(each), nodes), 1, Integer::sum));
    StringBuilder text = new StringBuilder();
    counts.forEach((stake, count) -> text.append("\n  " + count + " partitions " + stake.text));
    return text.toString();
  }

  private Stake stakeOf(Config config, Set<Integer> gone) {
    Wait wait = Wait.of(config, state);
    List<Member> rest = config.members().stream().filter(m -> !gone.contains(m.node())).toList();
    if (rest.isEmpty()) {
      return Stake.NO_MEMBER;
    } else if (rest.stream().noneMatch(member -> config.isComplete(member.node()))) {
      return Stake.NO_STATE;
    } else if (!view.isUnavailable(config) || wait.absent().isEmpty()) {
      return Stake.NONE;
    }
    return wait.isForEvidence() && gone.containsAll(wait.absent())
        ? Stake.DOUBTED_COPIES
        : Stake.STILL_WAITING;
  }
}
