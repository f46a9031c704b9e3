package dev.understudy.manager.serve;

import dev.understudy.manager.decide.OperatorOrders;
import dev.understudy.manager.decide.Planner;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Health;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.RoleChange;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.raft.Raft;
import dev.understudy.service.schema.UpgradeRules;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The leader's answers to operators. A command only commits an intent, which the rules then carry
 * out, so it survives a change of leader and the operator's going away.
 */
public final class OperatorDesk {
  private final ClusterState state;
  private final Agenda agenda;
  private final Fleet fleet;
  private final OperatorOrders orders;
  private final Raft raft;
  private final StatusView view;
  private final Recoveries recoveries;
  private final Inspector inspector;
  private final ForgottenHistories forgotten;
  private final WriteOffs writeOffs;
  private final RestartTurns turns;
  private final ActivityView activity;

  public OperatorDesk(
      ClusterState state,
      Agenda agenda,
      Fleet fleet,
      Planner planner,
      ConfigPusher pusher,
      Raft raft,
      Builds builds) {
    this.state = state;
    this.agenda = agenda;
    this.fleet = fleet;
    orders = planner.orders();
    this.raft = raft;
    view = new StatusView(state, raft, fleet, planner, builds);
    inspector = new Inspector(state, agenda, fleet, pusher);
    recoveries = new Recoveries(state, agenda, fleet, orders, view, inspector);
    forgotten = new ForgottenHistories(state, fleet, orders, inspector);
    writeOffs = new WriteOffs(state, agenda, fleet, orders, view);
    turns = new RestartTurns(agenda.now());
    activity = new ActivityView(state, fleet);
  }

  public StatusView view() {
    return view;
  }

  public void onReport(NodeView node, ReportMessage.Report report) {
    activity.onReport(report);
    forgotten.onReport(report);
    recoveries.onReport(node);
    if (report.roleNews() != null && state.level() >= Levels.SECOND) {
      orders.onRoleNews(report.roleNews());
    }
  }

  public void onStock(NodeView node, ReportMessage.Stock stock) {
    inspector.onStock(node, stock);
  }

  public void onHolding(NodeView node, ReportMessage.Holding holding) {
    inspector.onHolding(node, holding);
  }

  /** Answers anything but a request for the status. */
  public void answer(OperatorMessage.Request request, Consumer<Reply> reply) {
    if (request instanceof OperatorMessage.AskKey ask) {
      int partitions = state.hasPlan() ? state.plan().partitions() : 1;
      describe(Partitioning.partitionOf(ask.key(), partitions), reply);
    } else if (request instanceof OperatorMessage.AskPartition ask) {
      describe(ask.partition(), reply);
    } else if (request instanceof OperatorMessage.AskNodes ask) {
      reply.accept(view.nodes(ask));
    } else if (request instanceof OperatorMessage.AskHistory ask) {
      reply.accept(view.history(ask));
    } else if (request instanceof OperatorMessage.AskActivity) {
      reply.accept(activity.activity(raft.term()));
    } else if (request instanceof OperatorMessage.NoteBackup note) {
      orders.noteBackup(note.wallMillis(), () -> reply.accept(new Progress(true, 0, "noted")));
    } else if (request instanceof OperatorMessage.Drain drain) {
      drain(drain.machine(), reply, nodes -> reply.accept(drained(nodes, "drained")));
    } else if (request instanceof OperatorMessage.Resume resume) {
      reply.accept(Resumptions.answer(resume, state, fleet));
    } else if (request instanceof OperatorMessage.AcceptClocks) {
      reply.accept(acceptClocks());
    } else if (request instanceof OperatorMessage.Undrain undrain) {
      undrain(undrain.machine(), reply);
    } else if (request instanceof OperatorMessage.RemoveNode remove) {
      remove(remove.machine(), reply);
    } else if (request instanceof OperatorMessage.AddManager add) {
      boolean votes = raft.seats().stream().anyMatch(seat -> seat.id() == add.id() && seat.voter());
      reply.accept(seating(raft.add(add.id(), add.address()), votes, add.id(), "added"));
    } else if (request instanceof OperatorMessage.RemoveManager remove) {
      reply.accept(removeManager(remove));
    } else if (request instanceof OperatorMessage.Recover recover
        && (state.hasConfig(recover.partition()) || exists(recover.partition(), reply))) {
      recoveries.recover(recover, reply);
    } else if (request instanceof OperatorMessage.RecoverAll recover && exists(0, reply)) {
      recoveries.recoverAll(recover, reply);
    } else if (request instanceof OperatorMessage.WriteOff writeOff && exists(0, reply)) {
      writeOffs.answer(writeOff, reply);
    } else if (request instanceof OperatorMessage.TakeTurn take && exists(0, reply)) {
      reply.accept(turns.ask(take.group(), agenda.now(), recovery()));
    } else if (request instanceof OperatorMessage.Inherit inherit && exists(0, reply)) {
      inherit(inherit.savedSchema(), reply);
    } else if (request instanceof OperatorMessage.ChangeRole order && exists(0, reply)) {
      changeRole(order.change(), reply);
    } else if (request instanceof OperatorMessage.CheckService check) {
      String objection = orders.objectionTo(check.schema());
      reply.accept(new OperatorMessage.ServiceChecked(objection));
    }
  }

  private Reply removeManager(OperatorMessage.RemoveManager order) {
    int id = order.id();
    boolean gone = raft.seats().stream().noneMatch(seat -> seat.id() == id);
    int kept = gone || order.despiteKeptLogs() ? 0 : partitionsKeptBy(NodeIds.logKeeperOf(id));
    if (kept > 0) {
      return new Refused(
          ("manager:%d keeps the only second copy of writes to %d partitions, in its kept-logs."
                  + " Start a second node, and wait until `status` no longer warns of ONE disk. If"
                  + " you move kept-logs to the new manager's directory, or that disk is gone for"
                  + " good, add --despite-kept-logs")
              .formatted(id, kept));
    }
    return seating(raft.remove(id), gone, id, "removed");
  }

  /** A configuration forgets a log keeper once two nodes have the state (rule 7). */
  private int partitionsKeptBy(int keeper) {
    NodeView found = fleet.find(keeper);
    return found == null
        ? 0
        : StatusView.count(
            Arrays.stream(found.entry().partitions())
                .mapToObj(state::config)
                .filter(config -> config.isHolder(keeper) || !isLost(config.former(keeper))));
  }

  private static boolean isLost(@Nullable Member former) {
    return former == null || former.isLost();
  }

  /** Nothing is committed, since the word holds only for the jump that the operator has seen. */
  private Reply acceptClocks() {
    if (state.level() < Levels.SECOND) {
      return new Refused("this needs feature level 2. `status` shows whom that waits for");
    }
    fleet.views().stream()
        .map(fleet::link)
        .filter(Objects::nonNull)
        .forEach(link -> link.send(new ReportMessage.AcceptClocks()));
    return new Progress(true, 0, "Told the nodes to take the time that most of their clocks show.");
  }

  private void changeRole(RoleChange change, Consumer<Reply> reply) {
    if (state.level() < Levels.SECOND) {
      reply.accept(new Refused("the managers keep no role below feature level 2"));
    } else if (!change.isWellFormed()) {
      reply.accept(new Refused("a role needs addresses with their clusters' ids"));
    } else {
      orders.changeRole(change, () -> reply.accept(new OperatorMessage.RoleChanged(state.role())));
    }
  }

  private void inherit(byte[] savedSchema, Consumer<Reply> reply) {
    String objection = UpgradeRules.objectionToRestore(state.enabledSchema(), savedSchema);
    if (objection != null) {
      reply.accept(new Refused(objection));
    } else {
      orders.inherit(savedSchema, () -> reply.accept(new Progress(true, 0, "inherited")));
    }
  }

  private RestartTurns.Recovery recovery() {
    if (!isWhole()) {
      return RestartTurns.Recovery.SHORT_OF_REPLICAS;
    }
    return fleet.views().stream().noneMatch(this::awaitsPrimaries)
        ? RestartTurns.Recovery.COMPLETE
        : RestartTurns.Recovery.UNEVEN;
  }

  /** One that has not just come back leads few because it is slow. */
  private boolean awaitsPrimaries(NodeView node) {
    return node.entry().primaries()
            < node.entry().partitionCount() / state.plan().replicas() * 3 / 4
        && agenda.now() - node.changedNanos() < RestartTurns.LONGEST_UNEVEN_NANOS
        && state.level() >= Levels.THIRD;
  }

  private boolean isWhole() {
    return state.underReplicated() == 0
        && view.unavailable().isEmpty()
        && state.entries().stream().noneMatch(entry -> entry.record().health() == Health.LEAVING)
        && raft.seats().stream().allMatch(seat -> seat.voter() && raft.isReachable(seat.id()));
  }

  private void describe(int partition, Consumer<Reply> reply) {
    if (exists(partition, reply)) {
      reply.accept(view.partition(partition, state.configOf(partition)));
    }
  }

  private boolean exists(int partition, Consumer<Reply> reply) {
    if (!state.isLaidOut()) {
      reply.accept(new Refused("the partitions are not laid out until all nodes have registered"));
    } else if (!state.hasPartition(partition)) {
      int last = state.plan().partitions() - 1;
      reply.accept(new Refused("partitions run from 0 to " + last + ", not " + partition));
    }
    return state.hasPartition(partition);
  }

  private static Reply seating(String objection, boolean done, int id, String verb) {
    if (Raft.isPassing(objection)) {
      return new Progress(false, 1, "manager:" + id + " is about to be " + verb);
    }
    return objection.isEmpty()
        ? new Progress(done, done ? 0 : 1, "manager:" + id + (done ? " is " : " is being ") + verb)
        : new Refused(objection);
  }

  private void drain(int machine, Consumer<Reply> reply, Consumer<List<NodeView>> then) {
    List<NodeView> nodes = nodesOf(machine);
    long others = machinesBesides(machine, node -> !node.record().draining());
    if (nodes.isEmpty()) {
      reply.accept(unknown(machine));
    } else if (!state.isLaidOut()) {
      exists(0, reply);
    } else if (others < state.plan().replicas() && !nodes.get(0).record().draining()) {
      reply.accept(
          new Refused(
              "that would leave "
                  + others
                  + " machines for "
                  + state.plan().replicas()
                  + " replicas; add a node first"));
    } else {
      setDraining(nodes, true, () -> then.accept(nodes));
    }
  }

  private void undrain(int machine, Consumer<Reply> reply) {
    List<NodeView> nodes = nodesOf(machine);
    if (nodes.isEmpty()) {
      reply.accept(unknown(machine));
    } else {
      String text = "node:" + machine + " takes replicas";
      setDraining(nodes, false, () -> reply.accept(new Progress(true, 0, text)));
    }
  }

  private void remove(int machine, Consumer<Reply> reply) {
    if (nodesOf(machine).isEmpty()) {
      String text = "node:" + machine + " is not in the cluster";
      orders.afterCommit(() -> reply.accept(new Progress(true, 0, text)));
      return;
    }
    drain(
        machine,
        reply,
        nodes -> {
          Progress progress = drained(nodes, "removed");
          if (progress.done()) {
            orders.remove(
                nodes,
                () -> reply.accept(new Progress(nodesOf(machine).isEmpty(), 0, progress.text())));
          } else {
            reply.accept(progress);
          }
        });
  }

  private void setDraining(List<NodeView> nodes, boolean draining, Runnable then) {
    for (NodeView node : nodes) {
      if (node.record().draining() != draining) {
        String what = draining ? Event.DRAINED : Event.UNDRAINED;
        agenda.note(Event.Kind.NODE_OPERATED, node.node(), node.name() + what);
        fleet.update(node, node.record().withDraining(draining));
      }
    }
    orders.afterCommit(then);
  }

  private long machinesBesides(int machine, Predicate<NodeView> test) {
    return fleet.views().stream()
        .filter(test)
        .map(node -> NodeIds.machine(node.node()))
        .filter(other -> other != machine)
        .distinct()
        .count();
  }

  private Progress drained(List<NodeView> nodes, String outcome) {
    long left = nodes.stream().mapToLong(node -> node.entry().heldPartitions()).sum();
    String name = NodeIds.processName(nodes.get(0).node());
    long up =
        machinesBesides(
            NodeIds.machine(nodes.get(0).node()),
            node -> node.record().isAccepting() && fleet.isInTouch(node));
    String wait =
        up < state.plan().replicas()
            ? ", and waits for more machines: only " + up + " others are up to hold them"
            : "";
    return new Progress(
        left == 0,
        left,
        name + (left == 0 ? " is " + outcome : " still has " + left + " replicas" + wait));
  }

  private static Refused unknown(int machine) {
    return new Refused("there is no node:" + machine + " in the cluster");
  }

  private List<NodeView> nodesOf(int machine) {
    return fleet.views().stream().filter(node -> NodeIds.machine(node.node()) == machine).toList();
  }
}
