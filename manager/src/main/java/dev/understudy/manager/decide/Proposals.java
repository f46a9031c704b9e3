package dev.understudy.manager.decide;

import dev.understudy.manager.state.Health;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Proposal;
import java.util.List;

/** Answers primaries' proposals, each at the current version with a new one. */
final class Proposals {
  private final Standing standing;

  Proposals(Standing standing) {
    this.standing = standing;
  }

  /** Whether the proposal is from the partition's primary, at the committed version. */
  boolean isCurrent(Member proposer, Proposal proposal) {
    if (!standing.state.hasPartition(proposal.partition())) {
      return false;
    }
    Config config = standing.state.config(proposal.partition());
    // A primary that is down itself would make its sick copy the last one. It asks again if it
    // recovers.
    boolean heeded =
        proposal.kind() != Proposal.Kind.DROP || standing.view(proposer).health().isAlive();
    return heeded && config.version() == proposal.version() && config.primary().equals(proposer);
  }

  /** Applies a current proposal to a draft that nothing else has changed. */
  void apply(Draft draft, Proposal proposal) {
    draft.touched = true;
    switch (proposal.kind()) {
      case ADMIT -> registered(proposal).forEach(subject -> admit(draft, subject));
      case STAND_IN_READY -> registered(proposal).forEach(subject -> ready(draft, subject));
      case DROP -> proposal.subjects().forEach(subject -> drop(draft, subject));
      case RELEASE -> passOn(draft, proposal, true);
      case YIELD -> {
        standing.agenda.reached("manager: a primary yields");
        standing.onFailedToLead(draft, draft.primary().node());
        standing.failedHeirs.onYielded(draft);
        passOn(draft, proposal, false);
      }
    }
  }

  /** The subjects that are named with their registered disk and boot. */
  private List<Member> registered(Proposal proposal) {
    return Standing.those(
        proposal.subjects(),
        subject -> standing.fleet.find(subject.node()) != null && standing.isVerified(subject));
  }

  private void admit(Draft draft, Member subject) {
    int node = subject.node();
    if (draft.hasHeir()) {
      if (subject.equals(draft.primary()) && draft.mayInherit(node)) {
        standing.agenda.reached("manager: an heir is admitted");
        Member last = draft.members.get(0);
        draft.admit(subject);
        draft.drop(last);
        draft.heirs.add(last.node());
      }
      return;
    }
    Member member = Draft.on(node, draft.members);
    boolean learner =
        draft.learners.stream()
            .anyMatch(each -> each.node() == node && each.disk() == subject.disk());
    Health health = standing.view(subject).health();
    // A stand-in that is leaving would be dropped again at once, and so never count for anything.
    boolean joins =
        health.isAlive()
            && (learner || (isSoundStandIn(draft, subject) && health != Health.LEAVING));
    if (member == null ? joins : !Draft.isLost(member)) {
      draft.admit(subject);
    } else {
      ready(draft, subject);
    }
  }

  private void ready(Draft draft, Member subject) {
    if (isSoundStandIn(draft, subject)) {
      draft.standIn = new Config.StandIn(subject, Config.Cover.READY);
    }
  }

  private static boolean isSoundStandIn(Draft draft, Member subject) {
    return draft.standIn != null
        && draft.standIn.member().sameDisk(subject)
        && !Draft.isLost(draft.standIn.member());
  }

  private void drop(Draft draft, Member subject) {
    int node = subject.node();
    if (draft.hasHeir() || node == draft.primary().node() || !draft.isHolder(node)) {
      return;
    }
    standing.agenda.reached("manager: a primary drops a follower");
    standing.onFailedToFollow(draft, node);
    Member member = Draft.on(node, draft.members);
    if (member != null) {
      draft.drop(member);
    } else if (draft.isStandIn(node)) {
      draft.dismissStandIn();
    } else {
      draft.removeLearner(node);
    }
    if (Draft.isLost(subject)) {
      draft.disinherited.add(node);
    }
  }

  /** Ends the term, and appoints the subject if it can lead. Otherwise the review chooses. */
  private void passOn(Draft draft, Proposal proposal, boolean released) {
    draft.vacate();
    for (Member subject : proposal.subjects()) {
      Member member = Draft.on(subject.node(), draft.members);
      if (member != null
          && !Draft.isLost(member)
          && draft.members.size() > 1
          && standing.view(member).health().isAlive()
          && standing.mayLead(draft, member.node())
          && (standing.isVerified(member) || !released)) {
        draft.appoint(standing.view(member).life(), released);
        return;
      }
    }
  }
}
