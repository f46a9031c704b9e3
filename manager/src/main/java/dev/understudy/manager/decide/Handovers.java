package dev.understudy.manager.decide;

import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.state.Health;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Takes roles from nodes that still work, without a time-out: leaving, slow, draining, surplus. */
final class Handovers {
  private static final long RELEASE_NANOS = 3_000_000_000L;
  private static final long RETRY_NANOS = 500_000_000L;

  /** How long a leaving member waits for a third to catch up, before a stand-in replaces it. */
  private static final long LEAVE_NANOS = 5_000_000_000L;

  private final Standing standing;
  private final Map<Integer, Long> askedNanos = new HashMap<>();

  Handovers(Standing standing) {
    this.standing = standing;
  }

  /** Ends the term of a handover that cannot finish, as its primary may have stopped already. */
  void reviewPending(Draft draft) {
    if (draft.successor == NodeIds.NONE) {
      askedNanos.remove(draft.partition);
      return;
    }
    long since = askedNanos.computeIfAbsent(draft.partition, unused -> standing.agenda.now());
    Member successor = Draft.on(draft.successor, draft.members);
    if (successor == null
        || !standing.isVerified(successor)
        || !standing.view(successor).health().isAlive()
        || standing.hasPassed(since + RELEASE_NANOS, draft)) {
      standing.agenda.reached("manager: a handover is given up");
      askedNanos.remove(draft.partition);
      draft.vacate();
    }
  }

  void review(Draft draft) {
    if (!standing.isLed(draft)
        || !draft.members.contains(draft.primary())
        || draft.successor != NodeIds.NONE) {
      return;
    }
    NodeView primary = standing.view(draft.primary());
    boolean surplus = draft.members.size() > standing.replicas();
    if (surplus && !draft.isMember(draft.outgoing)) {
      draft.outgoing = leastNeeded(draft).node();
    }
    if (!primary.record().isAccepting() || (surplus && draft.outgoing == primary.node())) {
      offer(draft, primary);
    }
    if (surplus && draft.outgoing != primary.node()) {
      dropSurplus(draft);
    } else if (primary.health() != Health.LEAVING) {
      for (Member member : List.copyOf(draft.members)) {
        if (!member.equals(draft.primary())
            && member.node() != draft.successor
            && isExcused(standing.view(member), draft)) {
          draft.drop(member);
        }
      }
    }
  }

  /** Asks the primary to release its leases to that member. */
  void start(Draft draft, int successor) {
    draft.successor = successor;
    askedNanos.put(draft.partition, standing.agenda.now());
  }

  private void offer(Draft draft, NodeView primary) {
    List<Member> able =
        Standing.those(
            draft.members,
            each -> {
              NodeView view = standing.view(each);
              return view != primary
                  && standing.isVerified(each)
                  && view.health() == Health.UP
                  && (!view.record().draining() || primary.health() != Health.UP)
                  && each.node() != draft.outgoing
                  && standing.mayLead(draft, each.node())
                  && !standing.fleet.isMute(view);
            });
    if (able.isEmpty() || standing.fleet.isMute(primary)) {
      standing.agenda.reviewAt(draft.partition, standing.agenda.now() + RETRY_NANOS);
    } else {
      start(draft, standing.choosePrimary(draft, able).node());
    }
  }

  /** Its data is deleted, so every other member has to be sound. */
  private void dropSurplus(Draft draft) {
    int outgoing = draft.outgoing;
    for (Member member : draft.members) {
      if (member.node() != outgoing
          && !(standing.isVerified(member) && standing.view(member).health().isAlive())) {
        return;
      }
    }
    draft.members.removeIf(member -> member.node() == outgoing);
    draft.outgoing = NodeIds.NONE;
  }

  private Member leastNeeded(Draft draft) {
    List<Member> backups = Standing.those(draft.members, each -> !each.equals(draft.primary()));
    backups = Standing.prefer(backups, each -> !standing.view(each).record().isAccepting());
    backups = Standing.prefer(backups, each -> sharesRack(each, draft.members));
    return Collections.max(
        backups, Comparator.comparingInt(each -> standing.view(each).entry().partitionCount()));
  }

  private boolean sharesRack(Member member, List<Member> members) {
    int rack = standing.view(member).record().rack();
    return Standing.those(members, each -> standing.view(each).record().rack() == rack).size() > 1;
  }

  private boolean isExcused(NodeView view, Draft draft) {
    boolean twoRemain = draft.members.size() > 2;
    return switch (view.health()) {
      case SLOW -> twoRemain;
      case LEAVING ->
          twoRemain
              || standing.replicas() == 2
              || standing.hasPassed(view.changedNanos() + LEAVE_NANOS, draft);
      default -> false;
    };
  }
}
