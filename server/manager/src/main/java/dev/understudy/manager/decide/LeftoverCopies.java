package dev.understudy.manager.decide;

import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.report.ReportMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Judges the copies that nodes hold of partitions that do not name them. Such a copy may go only
 * once a member has been heard afresh. It is named again if the partition is no longer whole.
 */
final class LeftoverCopies {
  /** Time for the members to answer, and to miss a dead peer. */
  private static final long HEARING_NANOS = 400_000_000L;

  private final PartitionFacts facts;
  private final PartitionHolds holds;
  private final Consumer<Consumer<Round>> submit;

  LeftoverCopies(PartitionFacts facts, PartitionHolds holds, Consumer<Consumer<Round>> submit) {
    this.facts = facts;
    this.holds = holds;
    this.submit = submit;
  }

  void onQuestion(NodeView asker, NodeLink link, ReportMessage.Leftovers question) {
    long sinceNanos = facts.agenda.now();
    List<Integer> partitions =
        question.partitions().stream().filter(facts.state::hasConfig).toList();
    for (int partition : partitions) {
      facts.state.config(partition).members().forEach(each -> facts.fleet.probe(facts.view(each)));
    }
    Consumer<Round> answer =
        round -> {
          if (facts.fleet.find(asker.node()) != asker || !asker.life().equals(link.life())) {
            return;
          }
          List<Integer> expendable = judge(asker, partitions, sinceNanos, round);
          if (!expendable.isEmpty()) {
            // Only a true leader can commit.
            round.mustCommit = true;
            round.afterCommit.add(
                () -> link.send(new ReportMessage.Expendable(question.askedNanos(), expendable)));
          }
        };
    facts.agenda.after(HEARING_NANOS, () -> submit.accept(answer));
  }

  /** Calls back if every partition goes on without what that node has acknowledged. */
  void ifSpare(int node, Runnable then) {
    if (!facts.state.isLaidOut() || facts.state.find(node) == null) {
      return;
    }
    long sinceNanos = facts.agenda.now();
    configs()
        .filter(config -> config.names(node))
        .forEach(config -> config.members().forEach(each -> facts.fleet.probe(facts.view(each))));
    Consumer<Round> answer =
        round -> {
          if (round.drafts.isEmpty()
              && configs().allMatch(config -> goesWithout(node, config, sinceNanos))) {
            // Only a true leader can commit.
            round.mustCommit = true;
            round.afterCommit.add(then);
          }
        };
    facts.agenda.after(HEARING_NANOS, () -> submit.accept(answer));
  }

  private Stream<Config> configs() {
    return facts.state.placedConfigs().stream();
  }

  /**
   * Members that have restarted, or a takeover that has not ended, may yet need it as a witness.
   * And it may have the only writes of a history that the managers have forgotten.
   */
  private boolean goesWithout(int node, Config config, long sinceNanos) {
    if (config.evidence().gaps().stream().anyMatch(gap -> !gap.waived().contains(node))) {
      return false;
    } else if (!config.names(node)) {
      return true;
    }
    List<Member> heard =
        config.members().stream()
            .filter(each -> !each.isLogKeeper() && facts.view(each).life().equals(each))
            .filter(each -> facts.fleet.wasHeardSince(facts.view(each), sinceNanos))
            .toList();
    // A handover among the same members raises no floor, and needs no witness.
    boolean isSettled =
        config.evidence().floor().term() == config.term()
            || (config.released() && config.evidence().vouchers().isEmpty());
    return config.member(node) == null
        && !holds.isHeld(config.partition())
        && isSettled
        && Config.areTwoCopies(heard, config.filling());
  }

  private List<Integer> judge(
      NodeView asker, List<Integer> partitions, long sinceNanos, Round round) {
    List<Integer> expendable = new ArrayList<>();
    for (int partition : partitions) {
      Draft draft = round.drafts.get(partition);
      if (!facts.state.hasConfig(partition)) {
        continue;
      }
      Config config = draft == null ? facts.state.config(partition) : draft.config();
      if (config.nodes().contains(asker.node()) || holds.isHeld(partition)) {
        continue;
      }
      if (!facts.isWhole(config)) {
        facts.agenda.reached("manager: a copy that was let go is named again");
        round.draft(partition).keepCopyOf(asker.life());
      } else if (PartitionFacts.any(
          config.members(), each -> facts.fleet.wasHeardSince(facts.view(each), sinceNanos))) {
        expendable.add(partition);
      }
    }
    return expendable;
  }
}
