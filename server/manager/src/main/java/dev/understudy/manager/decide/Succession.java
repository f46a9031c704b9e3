package dev.understudy.manager.decide;

import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.health.Surveys;
import dev.understudy.manager.state.Health;
import dev.understudy.manager.state.NodeRecord;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * Appoints a primary where none can act. Safety does not rest on the choice: whoever is appointed
 * gathers the evidence itself (rule 4).
 */
final class Succession {
  private final PartitionFacts facts;
  private final FormersBeyondACut formersBeyondACut;

  Succession(PartitionFacts facts) {
    this.facts = facts;
    formersBeyondACut = new FormersBeyondACut(facts);
  }

  void review(Draft draft) {
    reinstateReturned(draft);
    if (draft.members().isEmpty() || !draft.names(draft.primary().node())) {
      draft.vacate();
    }
    if (draft.members().isEmpty()) {
      return;
    }
    if (!facts.holdsOffice(draft) || isGone(draft.primary(), draft)) {
      fillVacancy(draft);
    } else if (draft.hasNewTerm() || formersBeyondACut.isTrying(draft)) {
      return;
    } else if (isBlamedForCuts(draft)) {
      replaceForCuts(draft);
    } else if (facts.silentNodes.hasMissed(facts.view(draft.primary()), draft.base)
        || isUnableToPropose(draft)
        || mayAwaitAnEndedBoot(draft)) {
      replace(draft, each -> true, "manager: a primary that cannot be told is replaced");
    } else if (isOverwhelmed(draft)) {
      replace(draft, each -> true, "manager: an overwhelmed primary is replaced");
    } else if (!draft.isMember(draft.primary().node())) {
      int former = draft.primary().node();
      replace(draft, facts::isSure, "manager: a member that is back replaces a former");
      if (draft.hasNewTerm()) {
        facts.failedTakeovers.onDisplaced(draft, former);
      }
    } else if (!facts.takesConnections(draft.primary())) {
      replace(
          draft,
          each -> facts.takesConnections(each) && facts.isSure(each),
          "manager: a primary that cannot be dialled is replaced");
    } else {
      formersBeyondACut.review(draft);
    }
  }

  /** One that is not sure may be an old image, and must not stand for those that may yet return. */
  private void reinstateReturned(Draft draft) {
    List<Member> displaced = draft.displaced();
    List<Member> back =
        PartitionFacts.those(displaced, each -> facts.view(each).life().sameDisk(each));
    List<Member> last = PartitionFacts.those(back, each -> !each.isLost());
    if (!draft.members().isEmpty()
        || PartitionFacts.any(last, facts::isSure)
        || (!last.isEmpty() && back.size() == displaced.size())) {
      back.forEach(draft::reinstate);
    }
  }

  /** A handover would wait several times in its queues, which takes longer than the grace. */
  private boolean isOverwhelmed(Draft draft) {
    return facts.view(draft.primary()).health() == Health.SLOW
        && PartitionFacts.those(
                    draft.completeMembers(),
                    each -> facts.isSound(draft, each) && facts.view(each).health() == Health.UP)
                .size()
            > 1;
  }

  private boolean isGone(Member life, Draft draft) {
    return facts.silentNodes.isGone(facts.view(life), draft.partition, draft.members());
  }

  private void fillVacancy(Draft draft) {
    IntFunction<NodeRecord> records = node -> facts.fleet.view(node).record();
    // A recovery has saved nothing yet, and its learners may hold the history that it gave up.
    if (!draft.learners.isEmpty()
        && !draft.base.isRecovering()
        && !AwaitedWitnesses.isAnySureAndUp(draft.members(), records)) {
      draft.learners.removeIf(each -> records.apply(each.node()).life().disk() != each.disk());
      draft.summonLearners();
      // A learner may have been appointed with another disk than the one that it was named with.
      if (!draft.names(draft.primary().node())) {
        draft.vacate();
      }
    }
    if (!AwaitedWitnesses.by(draft.members(), draft.vouchers(), records).isNobody()) {
      return;
    }
    List<Member> staying = PartitionFacts.those(draft.members(), each -> !isGone(each, draft));
    // If all have merely restarted, nobody has to show that it outlived another.
    boolean allBack =
        staying.size() == draft.members().size()
            && !draft.primary().equals(Member.NOBODY)
            && facts.areAllBack(staying);
    List<Member> present =
        allBack ? staying : PartitionFacts.those(staying, each -> facts.confirm(each, draft));
    List<Member> able =
        PartitionFacts.those(
            present, each -> !draft.isFilling(each.node()) && facts.mayLead(draft, each.node()));
    List<Member> asked = PartitionFacts.those(staying, each -> !present.contains(each));
    // Without a short wait, the first member to answer would get all of a failed node's roles.
    if (PartitionFacts.any(able, facts::isRunning)
        ? PartitionFacts.any(asked, each -> isAboutToAnswer(each, draft))
        : PartitionFacts.any(asked, each -> mayYetAnswer(each, draft))) {
      return;
    }
    able = withoutThoseCutFromASureOne(able, draft);
    able = PartitionFacts.those(able, each -> facts.failedTakeovers.count(draft, each.node()) == 0);
    if (able.isEmpty()) {
      able = otherHolders(draft);
    } else {
      // The other way round is what a running member's back-off leads to.
      boolean restartedFirst = facts.agenda.rarely("manager: a restarted member is preferred");
      able = PartitionFacts.prefer(able, each -> facts.isRunning(each) != restartedFirst);
      able = PartitionFacts.prefer(able, each -> facts.isSure(each) != restartedFirst);
      // After a restart of everything, this keeps the primaries as evenly spread as they were.
      able = PartitionFacts.prefer(able, each -> each.node() == draft.primary().node());
    }
    if (!able.isEmpty()) {
      draft.appoint(facts.choosePrimary(draft, able), false);
    }
  }

  private boolean isAboutToAnswer(Member life, Draft draft) {
    return !facts.hasPassed(facts.fleet.answerDueNanos(facts.view(life)), draft);
  }

  private boolean mayYetAnswer(Member life, Draft draft) {
    return !facts.hasPassed(facts.fleet.muteAtNanos(facts.view(life)), draft);
  }

  /**
   * Those that may have a state from which the members' logs go on (rule 5), the likeliest only.
   */
  private List<Member> otherHolders(Draft draft) {
    List<Member> lives =
        draft.config().nodes().stream().map(node -> facts.fleet.view(node).life()).toList();
    List<Member> able =
        PartitionFacts.those(
            lives,
            life ->
                keepsItsDisk(life, draft)
                    && facts.isAlive(life)
                    && life.node()
                        != (facts.holdsOffice(draft) ? draft.primary().node() : NodeIds.NONE)
                    && facts.mayLead(draft, life.node())
                    && facts.confirm(life, draft));
    for (Member former : draft.formers()) {
      if (draft.isIntactFormer(former.node())
          && facts.isAlive(former)
          && Member.on(former.node(), able) == null
          && facts.failedTakeovers.untilNanos(draft, former.node()) == 0
          && !facts.confirm(former, draft)
          && mayYetAnswer(former, draft)) {
        return List.of();
      }
    }
    List<Member> due =
        facts.failedTakeovers.leastTried(draft, withoutThoseCutFromASureOne(able, draft));
    for (int i = draft.formers().size() - 1; i >= 0; i--) {
      Member latest = Member.on(draft.formers().get(i).node(), due);
      if (latest != null && draft.isIntactFormer(latest.node())) {
        facts.agenda.reached("manager: a former is appointed");
        return List.of(latest);
      }
    }
    return PartitionFacts.prefer(due, each -> draft.base.isComplete(each.node()));
  }

  /**
   * Their complaints make that member come and go, which has their turns forgotten, so it might
   * never get its own.
   */
  private List<Member> withoutThoseCutFromASureOne(List<Member> able, Draft draft) {
    List<Member> sure =
        PartitionFacts.those(
            draft.members(), each -> facts.isSure(each) && Member.on(each.node(), able) != null);
    return PartitionFacts.those(
        able,
        each ->
            Member.on(each.node(), sure) != null || !facts.cutPairs.isDoubted(each.node(), sure));
  }

  private static boolean keepsItsDisk(Member life, Draft draft) {
    return draft.isHolder(life.node()) || PartitionFacts.any(draft.formers(), life::sameDisk);
  }

  /**
   * One end of each cut has to go. It is the backup, whose drop needs no wait for leases, unless
   * the primary is the one that several cuts have in common.
   */
  private boolean isBlamedForCuts(Draft draft) {
    int primary = draft.primary().node();
    if (facts.cutPairs.count(primary) == 0 || isAsWellOffAsAny(draft)) {
      return false;
    }
    List<Member> cutOff =
        PartitionFacts.those(
            draft.members(),
            each ->
                !each.isLogKeeper()
                    && !isGone(each, draft)
                    && facts.isCutFromPrimary(draft, each.node()));
    return !cutOff.isEmpty()
        && (cutOff.size() > 1
            || (isWithoutStandIn(draft) && mayDoBetter(facts.view(cutOff.get(0)), draft))
            || facts.cutPairs.count(primary) > 2 * facts.cutPairs.count(cutOff.get(0).node()));
  }

  /**
   * When the zones of all members are cut apart, each needs a stand-in from its own. Taking turns
   * would only start that copy anew.
   */
  private boolean isAsWellOffAsAny(Draft draft) {
    List<Member> members = draft.members();
    for (Member one : members) {
      if (PartitionFacts.any(
          members,
          each -> !each.equals(one) && !facts.cutPairs.areZonesCut(one.node(), each.node()))) {
        return false;
      }
    }
    NodeView primary = facts.view(draft.primary());
    return members.size() > 1
        && PartitionFacts.any(members, each -> each.node() == primary.node() && facts.isSure(each))
        && draft.base.isComplete(primary.node())
        && facts.fleet.views().stream().anyMatch(view -> couldStandInNearby(view, primary, draft));
  }

  private boolean couldStandInNearby(NodeView view, NodeView primary, Draft draft) {
    return view.record().rack().zone() == primary.record().rack().zone()
        && NodeIds.machine(view.node()) != NodeIds.machine(primary.node())
        && view.health().isAlive()
        && !facts.isOutOfReach(draft, view);
  }

  private static boolean isWithoutStandIn(Draft draft) {
    return !draft.dismissed.isEmpty() && StandIns.isNeeded(draft) && !StandIns.isNamed(draft);
  }

  /**
   * The other end may reach a third machine, or the clients. If the two need each other and their
   * link is only full, a new term would add to what it must carry.
   */
  private boolean mayDoBetter(NodeView other, Draft draft) {
    return facts.isMissed(draft, other) || facts.hasThirdMachine(draft, other);
  }

  /**
   * A primary that could not commit is kept from the role for a moment, or two would take turns.
   */
  private void replaceForCuts(Draft draft) {
    Member blamed = draft.primary();
    // Another loop of its machine has the same cuts.
    Predicate<Member> informed =
        each ->
            NodeIds.machine(each.node()) != NodeIds.machine(blamed.node())
                && !isCutFromEverySureMember(each, draft);
    replace(draft, informed, "manager: a primary that is cut off is replaced");
    if (!draft.hasNewTerm() && StandIns.isNeeded(draft)) {
      List<Member> others =
          PartitionFacts.those(
              otherHolders(draft), informed.and(each -> mayHaveTheState(each, draft)));
      if (!others.isEmpty()) {
        draft.appoint(facts.choosePrimary(draft, others), false);
      }
    }
    // Whoever follows may be blamed in turn, and the role must not come straight back.
    if (draft.hasNewTerm()) {
      facts.failedTakeovers.onBlamed(draft, blamed.node());
    }
  }

  /** Any other would only keep the last whole copy from going on alone. */
  private boolean mayHaveTheState(Member life, Draft draft) {
    return draft.base.isComplete(life.node())
        || ((draft.isMember(life.node()) || draft.isIntactFormer(life.node()))
            && facts.failedTakeovers.count(draft, life.node()) == 0);
  }

  /** Such a node could not take over (rule 4), and would only keep a sure one from the role. */
  private boolean isCutFromEverySureMember(Member life, Draft draft) {
    List<Member> sure = PartitionFacts.those(draft.members(), facts::isSure);
    return !sure.isEmpty() && !PartitionFacts.any(sure, each -> !areApart(each, life));
  }

  /** A cut's penalty lapses between tries, while a primary's surveys go on. */
  private boolean areApart(Member sure, Member other) {
    Surveys.Result found = facts.surveys.resultOf(sure.node(), facts.view(other));
    return facts.cutPairs.isCut(other.node(), sure.node())
        || found == Surveys.Result.MISSED
        || found == Surveys.Result.OUT_OF_REACH;
  }

  /** Whether nothing can commit until the members have changed. */
  private boolean isAtStandstill(Draft draft) {
    return !draft.base.allowsCommits()
        || PartitionFacts.any(draft.members(), each -> isGone(each, draft));
  }

  /** Whether writes wait for a proposal that the primary cannot make. */
  private boolean isUnableToPropose(Draft draft) {
    return (!draft.dismissed.isEmpty() || !draft.base.allowsCommits())
        && facts.fleet.isMute(facts.view(draft.primary()));
  }

  /**
   * Commits wait for a boot that the primary has proposed until it has an answer, even if that boot
   * has ended. The managers cannot see a proposal that does not reach them, only its occasion.
   */
  private boolean mayAwaitAnEndedBoot(Draft draft) {
    return facts.silentNodes.isLongMute(facts.view(draft.primary()))
        && (!draft.learners.isEmpty()
            || PartitionFacts.any(draft.members(), each -> !facts.isRunning(each)));
  }

  private void replace(Draft draft, Predicate<Member> better, String branch) {
    List<Member> able =
        PartitionFacts.those(
            draft.completeMembers(),
            each ->
                each.node() != draft.primary().node()
                    && facts.isAlive(each)
                    && !facts.fleet.isMute(facts.view(each))
                    && better.test(each)
                    && facts.mayLead(draft, each.node())
                    && facts.confirm(each, draft));
    if (able.isEmpty() && isUnableToPropose(draft)) {
      // One that was still copying may lack the state, so it is tried only with nothing to lose.
      boolean anyHolder = isAtStandstill(draft);
      able =
          PartitionFacts.those(
              otherHolders(draft),
              each -> draft.isIntactFormer(each.node()) || (anyHolder && better.test(each)));
    }
    if (!able.isEmpty()) {
      facts.agenda.reached(branch);
      draft.appoint(facts.choosePrimary(draft, PartitionFacts.prefer(able, facts::isSure)), false);
    }
  }
}
