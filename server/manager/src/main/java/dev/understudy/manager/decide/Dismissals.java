package dev.understudy.manager.decide;

import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.state.Health;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.util.List;

/**
 * Takes out the members that hold a partition up. The managers do that themselves only where the
 * rest are known to be able to go on. Otherwise they advise it, and the primary proposes it once it
 * has members that have synced its log.
 */
final class Dismissals {
  /** How long a leaving member waits for a third to catch up, before a stand-in replaces it. */
  private static final long LEAVE_NANOS = 5_000_000_000L;

  /** With two replicas no third comes, but the primary may be about to leave too. */
  private static final long SIGNAL_SPREAD_NANOS = 1_000_000_000L;

  private final PartitionFacts facts;

  Dismissals(PartitionFacts facts) {
    this.facts = facts;
  }

  void review(Draft draft) {
    if (!facts.isLed(draft)) {
      return;
    }
    List<Member> failing = PartitionFacts.those(draft.members(), each -> isFailing(each, draft));
    List<Member> unwanted =
        PartitionFacts.those(
            draft.members(), each -> failing.contains(each) || isExcused(each, draft));
    if (unwanted.isEmpty()) {
      draft.dismissed.clear();
      return;
    }
    if (!canDoWithout(unwanted, draft)) {
      unwanted =
          PartitionFacts.those(
              unwanted, each -> failing.contains(each) || hasWaitedToLeave(each, draft));
    }
    if (!canDoWithout(unwanted, draft)) {
      // Silence from the primary too says more of the managers' links than of the nodes.
      if (PartitionFacts.any(unwanted, each -> facts.view(each).health() == Health.UNHEARD)
          && !facts.confirm(draft.primary(), draft)) {
        return;
      }
      draft.dismissed.clear();
      unwanted.forEach(member -> draft.dismissed.add(member.node()));
    } else if (haveOutlived(unwanted, draft)) {
      unwanted.forEach(draft::drop);
      draft.dismissed.clear();
    }
  }

  private boolean isFailing(Member member, Draft draft) {
    int node = member.node();
    if (node == draft.primary().node()) {
      return false;
    }
    // A swap that has begun is finished, or a member that comes and goes could prevent every one.
    boolean beingReplaced =
        draft.dismissed.contains(node)
            && !draft.hasNewTerm()
            && (StandIns.isNamed(draft)
                || (member.isLogKeeper() && LogKeepers.isNamed(draft))
                || (draft.solo == Config.Solo.OFFERED
                    && facts.isOutOfReach(draft, facts.view(member)))
                || (facts.hasJustFailedToFollow(draft, node)
                    && !facts.hasPassed(facts.mayFollowAtNanos(draft, node), draft)));
    return beingReplaced
        || facts.isLogKeeperBesidePrimary(node, draft)
        || SiblingLoops.isBesideABetterLoop(node, draft)
        || facts.silentNodes.isGone(facts.view(member), draft.partition, draft.members())
        || (facts.isCutFromPrimary(draft, node)
            && !facts.hasPassed(facts.cutPairs.untilNanos(draft.primary().node(), node), draft));
  }

  /**
   * Whether it works, but should be spared. When the primary leaves too, the cluster may be
   * stopping.
   */
  private boolean isExcused(Member member, Draft draft) {
    Health health = facts.view(member).health();
    return (health == Health.SLOW
            || health == Health.LEAVING
            || facts.stuckCopies.isFillingInVain(draft, member.node()))
        && member.node() != draft.primary().node()
        && draft.successor == NodeIds.NONE
        && facts.view(draft.primary()).health() != Health.LEAVING
        && !facts.awaitsTurnToLeave(draft, facts.view(member));
  }

  private boolean hasWaitedToLeave(Member member, Draft draft) {
    NodeView view = facts.view(member);
    // Stand-ins come in the same order at twice the pace, to be there before the node gives up.
    long turnNanos = (view.changedNanos() + facts.leavesAtNanos(draft, view)) / 2;
    long waitNanos = facts.replicas() == 2 ? SIGNAL_SPREAD_NANOS : LEAVE_NANOS;
    return view.health() == Health.LEAVING && facts.hasPassed(turnNanos + waitNanos, draft);
  }

  /** Whether the rest could commit, and take over if their primary failed. */
  private boolean canDoWithout(List<Member> unwanted, Draft draft) {
    List<Member> rest = PartitionFacts.those(draft.members(), each -> !unwanted.contains(each));
    return (draft.solo == Config.Solo.PLANNED || Member.spanTwoMachines(rest))
        && draft.isMember(draft.primary().node())
        && PartitionFacts.any(rest, facts::isSure);
  }

  /** A failure that has taken the rest too must leave every member's answer worth something. */
  private boolean haveOutlived(List<Member> unwanted, Draft draft) {
    boolean oneHas = false;
    boolean pending = false;
    for (Member member : PartitionFacts.those(draft.members(), each -> !unwanted.contains(each))) {
      if (facts.confirm(member, draft)) {
        oneHas = true;
      } else {
        // One that only the managers cannot hear is not complained of.
        pending |= !facts.hasPassed(facts.fleet.muteAtNanos(facts.view(member)), draft);
      }
    }
    return !pending && oneHas;
  }
}
