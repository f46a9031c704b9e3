package dev.understudy.manager.serve;

import dev.understudy.manager.decide.AwaitedWitnesses;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Health;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.report.Debt;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.report.Stage;
import java.util.Arrays;
import java.util.function.Predicate;

/** Works out what a node owes, so that a supervisor takes no other disk away meanwhile. */
public final class SupervisorWaits {
  private final ClusterState state;
  private final Fleet fleet;
  private final StatusView status;

  public SupervisorWaits(ClusterState state, Fleet fleet, StatusView status) {
    this.state = state;
    this.fleet = fleet;
    this.status = status;
  }

  /**
   * A new disk answers for every partition, since the node that it replaces may have had another
   * id. An old one answers only for those that can give it a copy now, or a start from cold would
   * wait for ever. A running node answers only for a second copy, or the repair of one loss would
   * make all its peers unready.
   */
  public Debt of(NodeView view, NodeLink link, ReportMessage.Report report) {
    if (!state.isLaidOut()) {
      // It may be the first of an old cluster's nodes to be emptied, while the others are down.
      return Debt.COPIES;
    }
    Stage stage = report.stage();
    if (stage == Stage.RUNNING && view.entry().isCompleteEverywhere()) {
      return Debt.NONE;
    }
    int replicas = state.plan().replicas();
    int needed = stage == Stage.RUNNING ? Math.min(2, replicas) : replicas;
    Predicate<Config> lacksACopy = config -> lacksACopyOn(view.node(), config, needed);
    int[] own = view.entry().partitions();
    if (stage == Stage.NEW
        ? anyUnsettled(state.unsettled(), lacksACopy) || anyOfVanishedLoops(link, lacksACopy)
        : anyUnsettled(own, lacksACopy.and(this::mayGiveACopy))) {
      return Debt.COPIES;
    }
    return stage == Stage.RUNNING
            || report.diskStopped()
            || Arrays.stream(own).mapToObj(state::config).allMatch(this::runs)
        ? Debt.NONE
        : Debt.DEFERRED;
  }

  /**
   * It does unless it is known to wait. A new leader has no report yet, nor has a new primary sent
   * one.
   */
  private boolean mayGiveACopy(Config config) {
    return status.isServing(config)
        || (AwaitedWitnesses.by(config, state).isNobody()
            && state.doubts().awaitedBy(config).isEmpty()
            && config.members().stream()
                .anyMatch(each -> config.isComplete(each.node()) && stays(each)));
  }

  private boolean stays(Member member) {
    Health health = fleet.view(member.node()).health();
    return health.isAlive() && health != Health.LEAVING && !fleet.hasVanished(member.node());
  }

  private boolean anyUnsettled(int[] partitions, Predicate<Config> test) {
    for (int partition : partitions) {
      if (!state.isSettled(partition) && test.test(state.config(partition))) {
        return true;
      }
    }
    return false;
  }

  /** They look settled until somebody misses those loops. */
  private boolean anyOfVanishedLoops(NodeLink link, Predicate<Config> test) {
    return fleet.loopsBeyond(link).stream()
        .flatMapToInt(loop -> Arrays.stream(loop.entry().partitions()))
        .mapToObj(state::config)
        .anyMatch(test);
  }

  /** A machine that has a copy cannot add another. */
  private boolean lacksACopyOn(int node, Config config, int needed) {
    int copies = 0;
    for (Member member : config.members()) {
      if (config.isComplete(member.node()) && !fleet.hasVanished(member.node())) {
        if (NodeIds.machine(member.node()) == NodeIds.machine(node)) {
          return false;
        }
        copies += stays(member) ? 1 : 0;
      }
    }
    return copies < needed;
  }

  private boolean runs(Config config) {
    return status.isServing(config) && config.members().stream().allMatch(this::runs);
  }

  private boolean runs(Member member) {
    NodeView view = fleet.view(member.node());
    return view.life().equals(member) && fleet.isHeard(view);
  }
}
