package dev.understudy.manager.decide;

import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.placement.Crowding;
import dev.understudy.manager.state.Health;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Rack;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Moves a primary's role off a node that still works, and drops the members that are surplus. */
final class Handovers {
  private static final long RELEASE_NANOS = 3_000_000_000L;
  private static final long RETRY_NANOS = 500_000_000L;

  private final PartitionFacts facts;
  private final Map<Integer, Long> askedNanos = new HashMap<>();

  Handovers(PartitionFacts facts) {
    this.facts = facts;
  }

  /** Gives up a handover that does not finish, and the term too unless the primary is in touch. */
  void reviewPending(Draft draft) {
    if (draft.successor == NodeIds.NONE) {
      askedNanos.remove(draft.partition);
      return;
    }
    long since = askedNanos.computeIfAbsent(draft.partition, unused -> facts.agenda.now());
    Member successor = Member.on(draft.successor, draft.members());
    if (successor == null
        || !facts.isSound(draft, successor)
        || facts.hasPassed(since + RELEASE_NANOS, draft)) {
      facts.agenda.reached("manager: a handover is given up");
      askedNanos.remove(draft.partition);
      if (facts.isLed(draft) && !facts.fleet.isMute(facts.view(draft.primary()))) {
        // It may be waiting for a slow call. If it has stopped, it says so again.
        draft.successor = NodeIds.NONE;
      } else {
        draft.vacate();
      }
    }
  }

  void review(Draft draft) {
    if (!facts.isLed(draft)
        || !draft.members().contains(draft.primary())
        || draft.successor != NodeIds.NONE) {
      return;
    }
    NodeView primary = facts.view(draft.primary());
    boolean surplus = draft.members().size() > facts.replicas();
    if (surplus
        && (!draft.isMember(draft.outgoing)
            || draft.completeMembers().size() < draft.members().size())) {
      draft.outgoing = leastNeeded(draft).node();
    }
    if ((!primary.record().isAccepting() && !facts.awaitsTurnToLeave(draft, primary))
        || (surplus && draft.outgoing == primary.node())
        || !facts.canRun(draft, primary.node())) {
      offer(draft, primary);
    }
    if (surplus && draft.outgoing != primary.node()) {
      dropSurplus(draft);
    }
  }

  /** Asks the primary to release its leases to that member. */
  void start(Draft draft, int successor) {
    draft.successor = successor;
    askedNanos.put(draft.partition, facts.agenda.now());
  }

  /** The same, if that node could lead now. */
  boolean tryStart(Draft draft, int successor) {
    Member member = Member.on(successor, draft.members());
    boolean starts =
        member != null
            && facts.isLed(draft)
            && isAble(draft, member, facts.view(draft.primary()))
            && !facts.cutPairs.isDoubted(successor, draft.members());
    if (starts) {
      start(draft, successor);
    }
    return starts;
  }

  private boolean isAble(Draft draft, Member member, NodeView primary) {
    NodeView view = facts.view(member);
    return view != primary
        && facts.isSound(draft, member)
        && view.health() == Health.UP
        && !draft.dismissed.contains(member.node())
        && (!view.record().draining() || primary.health() != Health.UP)
        && member.node() != draft.outgoing
        && facts.mayLead(draft, member.node())
        && (facts.canRun(draft, member.node()) || !primary.record().isAccepting())
        && !facts.fleet.isMute(view);
  }

  private void offer(Draft draft, NodeView primary) {
    List<Member> able = PartitionFacts.those(draft.members(), each -> isAble(draft, each, primary));
    if (able.isEmpty() || facts.fleet.isMute(primary)) {
      facts.agenda.reviewAt(draft.partition, facts.agenda.now() + RETRY_NANOS);
    } else {
      start(draft, facts.choosePrimary(draft, able).node());
    }
  }

  /** The rest must be able to go on without it. */
  private void dropSurplus(Draft draft) {
    Member outgoing = Objects.requireNonNull(Member.on(draft.outgoing, draft.members()));
    List<Member> rest = PartitionFacts.those(draft.members(), each -> !each.equals(outgoing));
    if (!PartitionFacts.any(rest, each -> !facts.isRunning(each) || !facts.isAlive(each))
        && (draft.base.alone() || Member.spanTwoMachines(rest))) {
      draft.drop(outgoing);
    }
  }

  private Member leastNeeded(Draft draft) {
    List<Member> backups =
        PartitionFacts.those(draft.members(), each -> !each.equals(draft.primary()));
    backups =
        PartitionFacts.prefer(
            backups,
            each ->
                Member.spanTwoMachines(
                    PartitionFacts.those(draft.members(), other -> !other.equals(each))));
    backups = PartitionFacts.prefer(backups, each -> draft.isFilling(each.node()));
    backups = PartitionFacts.prefer(backups, each -> !facts.view(each).record().isAccepting());

    return Collections.max(
        backups,
        Comparator.<Member>comparingInt(each -> crowding(each, draft.members()))
            .thenComparingInt(each -> facts.view(each).entry().partitionCount()));
  }

  private int crowding(Member member, List<Member> members) {
    Rack rack = facts.view(member).record().rack();
    return members.stream()
        .mapToInt(each -> Crowding.between(rack, facts.view(each).record().rack()))
        .sum();
  }
}
