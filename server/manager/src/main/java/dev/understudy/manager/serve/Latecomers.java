package dev.understudy.manager.serve;

import dev.understudy.manager.decide.Planner;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.report.ReportMessage;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Takes a forgotten or written-off history up again when its nodes turn up, unless the partition
 * has saved a write since. The partition is stopped first, so that none can be saved after its
 * members have said so.
 */
final class Latecomers {
  private final ClusterState state;
  private final Agenda agenda;
  private final Planner planner;
  private final Inspector inspector;
  private final Set<Integer> due = new TreeSet<>();
  private boolean inspecting;

  Latecomers(ClusterState state, Agenda agenda, Planner planner, Inspector inspector) {
    this.state = state;
    this.agenda = agenda;
    this.planner = planner;
    this.inspector = inspector;
  }

  void onReport(NodeView node, ReportMessage.Report report) {
    for (int partition : report.diverged()) {
      if (!state.hasPartition(partition)) {
        continue;
      }
      Config.Evidence evidence = state.config(partition).evidence();
      if (!evidence.gaps().isEmpty() || evidence.isWrittenOff(node.node())) {
        inspector.alsoAsk(partition, List.of(node.node()));
        inspector.alsoAsk(
            partition, evidence.writtenOff().stream().map(Config.WrittenOff::node).toList());
        due.add(partition);
      }
    }
    inspectDue();
  }

  private void inspectDue() {
    if (!inspecting && !due.isEmpty()) {
      inspecting = true;
      List<Integer> partitions = List.copyOf(due);
      due.clear();
      inspector.inspect(
          partitions,
          found -> {
            inspecting = false;
            found.forEach(this::judge);
            inspectDue();
          });
    }
  }

  private void judge(Inspection found) {
    int partition = found.config.partition();
    Optional<Config> forgotten = forgottenConfig(found);
    if (found.config.members().isEmpty()
        || found.config.forcedAt() != state.config(partition).forcedAt()) {
      planner.setSuspended(partition, false);
    } else if (forgotten.isPresent()) {
      judgeForgotten(found, forgotten.get());
    } else {
      judgeWrittenOff(found);
    }
  }

  private void judgeForgotten(Inspection found, Config forgotten) {
    int partition = found.config.partition();
    if (isPartlyGivenUp(forgotten, found.config) || found.writtenTerm() >= forgotten.term()) {
      planner.setSuspended(partition, false);
      return;
    }
    inspector.alsoAsk(partition, forgotten.nodes());
    if (found.config.members().stream().anyMatch(member -> answered(found, member))) {
      planner.setSuspended(partition, true);
    }
    Optional<Member> source =
        found
            .latest(life -> found.isForgotten(life) && forgotten.isComplete(life.node()))
            .filter(life -> isLatest(forgotten, found));
    if (takeUpOnceStopped(found, source)) {
      agenda.reached("manager: a forgotten history is taken up");
    }
  }

  /** Every other copy is given up for that one, so none may be unheard. */
  private void judgeWrittenOff(Inspection found) {
    Optional<Member> source =
        found
            .passedOver()
            .filter(life -> found.writtenTerm() <= found.of(life).lastTerm())
            .filter(life -> found.hasHeardAll());
    planner.setSuspended(found.config.partition(), source.isPresent());
    if (source.isPresent() && takeUpOnceStopped(found, source)) {
      agenda.reached("manager: a written-off history is taken up");
    }
  }

  /** Returns whether it could. Either way the partition is inspected again. */
  private boolean takeUpOnceStopped(Inspection found, Optional<Member> source) {
    due.add(found.config.partition());
    if (source.isEmpty() || !haveAllStopped(found)) {
      return false;
    }
    planner.force(
        found.restartFrom(source.get(), found.config.version(), "the return of its latest copy"));
    return true;
  }

  private static Optional<Config> forgottenConfig(Inspection found) {
    return found.holdings.keySet().stream()
        .filter(found::isForgotten)
        .map(life -> found.of(life).stored())
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(Config::version));
  }

  /** It can then never be shown to be the latest, and the operator has chosen against it. */
  private static boolean isPartlyGivenUp(Config forgotten, Config present) {
    return forgotten.members().stream()
        .anyMatch(member -> present.hasWaived(member.node(), forgotten.term()));
  }

  /** Each member knew that nobody leads when it said what it holds. */
  private static boolean haveAllStopped(Inspection found) {
    return found.config.primary().equals(Member.NOBODY)
        && found.config.members().stream()
            .allMatch(
                member ->
                    found
                        .answerer(member.node(), member.disk())
                        .map(life -> found.of(life).stored())
                        .filter(stored -> stored.term() == found.config.term())
                        .isPresent());
  }

  /** As in a rebuild, any one of them may have gone on without the others. */
  private static boolean isLatest(Config forgotten, Inspection found) {
    return forgotten.members().stream()
            .allMatch(
                member ->
                    found
                        .answerer(member.node(), member.disk())
                        .filter(found::isForgotten)
                        .isPresent())
        && (forgotten.primary().equals(Member.NOBODY) || answered(found, forgotten.primary()))
        && forgotten.learners().stream()
            .allMatch(learner -> found.answerer(learner.node(), learner.disk()).isPresent());
  }

  private static boolean answered(Inspection found, Member named) {
    return found.answerer(named.node(), named.disk()).isPresent();
  }
}
