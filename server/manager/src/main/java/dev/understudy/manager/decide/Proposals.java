package dev.understudy.manager.decide;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Proposal;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.wire.Levels;
import java.util.List;
import java.util.Objects;

/** Answers primaries' proposals, each at the current version with a new one. */
final class Proposals {
  private final PartitionFacts facts;

  private final LogKeepers logKeepers;

  Proposals(PartitionFacts facts, LogKeepers logKeepers) {
    this.logKeepers = logKeepers;
    this.facts = facts;
  }

  /** Whether the proposal is from the partition's primary, at the committed version. */
  boolean isCurrent(Member proposer, Proposal proposal) {
    if (!facts.state.hasConfig(proposal.partition())) {
      return false;
    }
    Config config = facts.state.config(proposal.partition());
    // A primary that is down itself would blame the healthy. It asks again if it recovers.
    boolean heeded = proposal.kind() != Proposal.Kind.DROP || facts.isAlive(proposer);
    return heeded && config.version() == proposal.version() && config.primary().equals(proposer);
  }

  /** Applies a current proposal to a draft that nothing else has changed. */
  void apply(Draft draft, Proposal proposal) {
    draft.touched = true;
    switch (proposal.kind()) {
      case MEMBERS ->
          setMembers(draft, proposal.subjects(), Objects.requireNonNull(proposal.basis()));
      case DROP -> proposal.subjects().forEach(subject -> drop(draft, subject));
      case LOG_KEEPER -> logKeepers.onAsked(draft);
      case RELEASE, END -> handOver(draft, proposal.subjects());
      case YIELD -> {
        facts.agenda.reached("manager: a primary yields");
        facts.failedTakeovers.onYielded(draft, proposal.subjects());
        draft.vacate();
      }
    }
  }

  private void setMembers(Draft draft, List<Member> lives, Proposal.Basis basis) {
    boolean enough =
        facts.state.plan().minCopies() > 1
            ? Config.areTwoCopies(lives, basis.filling())
            : areEnoughForOneCopy(lives, draft);
    if (enough
        && lives.contains(draft.primary())
        && !PartitionFacts.any(lives, life -> !mayBeNamed(life, draft))) {
      List<Member> leftOut =
          PartitionFacts.those(draft.staying(), each -> lags(each, lives, draft));
      draft.admit(lives, basis);
      for (Member each : leftOut) {
        facts.agenda.reached("manager: a lagging backup is left out");
        draft.learners.add(new Config.Learner(each.node(), each.disk(), draft.primary().node()));
      }
      facts.failedTakeovers.forget(draft.partition);
    } else {
      facts.agenda.reached("manager: proposed members are refused");
    }
  }

  /** A primary omits a whole member for no other reason, unless it was advised to. */
  private static boolean lags(Member member, List<Member> proposed, Draft draft) {
    return draft.base.stream() != null
        && Member.on(member.node(), proposed) == null
        && !draft.isFilling(member.node());
  }

  private boolean areEnoughForOneCopy(List<Member> lives, Draft draft) {
    boolean isOffered = draft.solo == Config.Solo.OFFERED;
    if (PartitionFacts.any(lives, Member::isLogKeeper)) {
      return (isOffered || draft.base.hasLogKeeper())
          && !PartitionFacts.any(lives, each -> facts.isLogKeeperBesidePrimary(each.node(), draft));
    }
    return Member.spanTwoMachines(lives)
        || draft.base.alone()
        || (isOffered && facts.state.level() < Levels.THIRD);
  }

  /** What a boot has synced says nothing of the disk once that boot has ended. */
  private boolean mayBeNamed(Member life, Draft draft) {
    if (!draft.names(life.node()) || !facts.isRunning(life)) {
      return false;
    }
    return draft.isMember(life.node())
        || life.equals(draft.primary())
        || (draft.isLearner(life.node()) && facts.isAlive(life));
  }

  private void drop(Draft draft, Member subject) {
    int node = subject.node();
    if (node == draft.primary().node() || !draft.isHolder(node)) {
      return;
    }
    facts.agenda.reached("manager: a primary drops a follower");
    facts.onFailedToFollow(draft, node);
    if (!draft.isMember(node)) {
      draft.removeLearner(node);
    } else if (subject.isLost()) {
      facts.agenda.note(
          Event.Kind.DISK_ROLLED_BACK,
          node,
          facts.view(subject).name()
              + " lacks committed writes of "
              + facts.state.nameOf(draft.partition));
      draft.lose(node);
    } else if (!draft.dismissed.contains(node)) {
      draft.dismissed.add(node);
    }
  }

  /** Ends the term, and appoints the successor if it can lead. Otherwise the review chooses. */
  private void handOver(Draft draft, List<Member> successors) {
    draft.vacate();
    for (Member successor : successors) {
      Member member = Member.on(successor.node(), draft.members());
      if (member != null && facts.isSound(draft, member) && facts.mayLead(draft, member.node())) {
        draft.appoint(member, true);
        return;
      }
    }
  }
}
