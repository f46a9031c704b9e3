package dev.understudy.manager.serve;

import dev.understudy.manager.decide.OperatorOrders;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.RebuiltState;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.report.ReportMessage;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A node may turn up with a history that rebuilt managers did not know of. A partition that has
 * waited ever since the rebuild goes on from that history once all its witnesses have answered. One
 * that went on without it has such a node set its copy aside only for lack of a stand-in.
 */
final class ForgottenHistories {
  private final ClusterState state;
  private final Fleet fleet;
  private final OperatorOrders orders;
  private final Inspector inspector;
  private final Set<Integer> inspecting = new TreeSet<>();

  ForgottenHistories(ClusterState state, Fleet fleet, OperatorOrders orders, Inspector inspector) {
    this.fleet = fleet;
    this.state = state;
    this.orders = orders;
    this.inspector = inspector;
  }

  void onReport(ReportMessage.Report report) {
    List<Integer> due =
        report.diverged().stream()
            .filter(state::hasConfig)
            .filter(each -> !state.config(each).evidence().gaps().isEmpty())
            .filter(
                each ->
                    (hasWaitedSinceRebuild(each) || lacksAStandIn(each))
                        && !inspecting.contains(each))
            .toList();
    if (inspecting.addAll(due)) {
      inspector.inspect(due, found -> found.forEach(this::judge));
    }
  }

  private boolean hasWaitedSinceRebuild(int partition) {
    Config config = state.config(partition);
    return config.members().isEmpty() && RebuiltState.isUnledSinceRebuild(config);
  }

  private void judge(Inspection found) {
    inspecting.remove(found.config.partition());
    if (!state.hasConfig(found.config.partition()) || found.remnantSource().isPresent()) {
      return;
    } else if (found.config.members().isEmpty()) {
      takeUpTheLatest(found);
    } else if (lacksAStandIn(found.config.partition())) {
      freeAStandIn(found);
    }
  }

  /** Whether a recovered partition has no second machine but those with a forgotten history. */
  private boolean lacksAStandIn(int partition) {
    Config config = state.config(partition);
    return config.forcedAt() > 0
        && config.solo() != Config.Solo.PLANNED
        && config.members().size() - config.dismissed().size() == 1
        && config.learners().stream()
            .map(each -> fleet.view(each.node()).report())
            .allMatch(report -> report != null && report.diverged().contains(partition));
  }

  /** An operator can still go back to that history, on the other machine. */
  private void freeAStandIn(Inspection found) {
    List<Member> keepers =
        found.holdings.keySet().stream()
            .filter(found::isForgotten)
            .filter(life -> found.of(life).lastTerm() < found.config.forcedAt())
            .toList();
    found
        .latest(keepers::contains)
        .ifPresent(
            kept ->
                keepers.stream()
                    .filter(life -> NodeIds.machine(life.node()) != NodeIds.machine(kept.node()))
                    .filter(
                        life ->
                            found.of(life).usable()
                                && found.of(life).lastTerm() == found.of(kept).lastTerm())
                    .findFirst()
                    .ifPresent(freed -> orders.free(found.config.partition(), freed, kept)));
  }

  private void takeUpTheLatest(Inspection found) {
    found.holdings.keySet().stream()
        .filter(found::isForgotten)
        .map(life -> found.of(life).stored())
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(Config::version))
        .ifPresent(forgotten -> takeUp(forgotten, found));
  }

  private void takeUp(Config forgotten, Inspection found) {
    inspector.alsoAsk(forgotten.partition(), forgotten.nodes());
    if (found.overdue.isEmpty()
        && !wasSucceeded(forgotten, found)
        && haveAllAnswered(forgotten, found)) {
      found
          .latest(life -> found.isForgotten(life) && forgotten.isComplete(life.node()))
          .map(
              life ->
                  found.restartFrom(life, found.config.version(), "the return of its latest copy"))
          .ifPresent(orders::force);
    }
  }

  /** A gap outlives its rebuild, so the partition may long have gone on without that history. */
  private static boolean wasSucceeded(Config forgotten, Inspection found) {
    return found.config.forcedAt() > forgotten.version()
        || found.config.evidence().floor().term() > forgotten.version()
        || found.holdings.values().stream().anyMatch(each -> each.lastTerm() > forgotten.version());
  }

  /** As in a rebuild, any one of them may have gone on without the others. */
  private static boolean haveAllAnswered(Config forgotten, Inspection found) {
    return forgotten.members().stream()
            .allMatch(
                each ->
                    found.answerer(each.node(), each.disk()).filter(found::isForgotten).isPresent())
        && Stream.concat(forgotten.vouchers().stream(), Stream.of(forgotten.primary()))
            .filter(each -> !each.equals(Member.NOBODY))
            .allMatch(
                each -> !each.isLost() && found.answerer(each.node(), each.disk()).isPresent())
        && forgotten.learners().stream()
            .allMatch(each -> found.answerer(each.node(), each.disk()).isPresent());
  }
}
