package dev.understudy.manager.serve;

import dev.understudy.manager.decide.Orders;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.RebuiltState;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.report.ReportMessage;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A node may turn up with a history that rebuilt managers did not know of. A partition that has
 * waited ever since the rebuild goes on from that history once all its witnesses have answered.
 */
final class ForgottenHistories {
  private final ClusterState state;
  private final Orders orders;
  private final Inspector inspector;
  private final Set<Integer> inspecting = new TreeSet<>();

  ForgottenHistories(ClusterState state, Orders orders, Inspector inspector) {
    this.state = state;
    this.orders = orders;
    this.inspector = inspector;
  }

  void onReport(ReportMessage.Report report) {
    List<Integer> due =
        report.diverged().stream()
            .filter(state::hasPartition)
            .filter(each -> !state.config(each).evidence().gaps().isEmpty())
            .filter(each -> hasWaitedSinceRebuild(each) && !inspecting.contains(each))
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
