package dev.understudy.manager.decide;

import dev.understudy.env.Work;
import dev.understudy.manager.Policy;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Member;
import java.util.List;

/** Takes the partitions that are due through each rule in turn. */
final class Reviews {
  private static final int MAX_FOLLOW_UPS = 200;
  private static final int MIN_FOLLOW_UPS = 10;

  /** However costly the reviews are, the leader must get to send its heartbeats. */
  private static final long LONGEST_ROUND_NANOS = 100_000_000L;

  final CopySlots slots;
  final AskedHandovers askedHandovers;
  final Depositions depositions;

  private final PartitionFacts facts;
  private final ClusterState state;
  private final Agenda agenda;
  private final Fleet fleet;
  private final Policy policy;
  private final MassRestart massRestart;
  private final PartitionHolds holds;
  private final SharedReviews sharedReviews;
  private final Succession succession;
  private final Dismissals dismissals;
  private final Handovers handovers;
  private final StandIns standIns;
  private final Repairs repairs;
  private final Balancer balancer;
  private List<Member> askedAhead = List.of();

  Reviews(
      PartitionFacts facts,
      MassRestart massRestart,
      PartitionHolds holds,
      Regroupings regroupings,
      StandIns standIns,
      Policy policy) {
    this.facts = facts;
    this.massRestart = massRestart;
    this.holds = holds;
    this.standIns = standIns;
    this.policy = policy;
    state = facts.state;
    agenda = facts.agenda;
    fleet = facts.fleet;
    sharedReviews = new SharedReviews(facts, holds, this::review);
    succession = new Succession(facts);
    dismissals = new Dismissals(facts);
    handovers = new Handovers(facts);
    askedHandovers = new AskedHandovers(facts, holds, handovers, regroupings, policy);
    depositions = new Depositions(facts, holds);
    slots = new CopySlots(fleet, agenda, policy);
    repairs = new Repairs(facts, slots, policy);
    balancer = new Balancer(facts, repairs, regroupings);
    for (int partition : state.isLaidOut() ? state.unsettled() : new int[0]) {
      slots.track(new Draft(state.config(partition), state.notes(partition)));
      agenda.review(partition);
    }
  }

  void act(Round round) {
    sharedReviews.beginRound();
    slots.forgetEndedStreams(state);
    long untilNanos = agenda.now() + LONGEST_ROUND_NANOS;
    agenda.takeDue(
        () -> round.hasRoom() && agenda.now() < untilNanos,
        partition -> {
          if (state.hasConfig(partition) && massRestart.isAwaitedBy(partition)) {
            agenda.hold(partition);
          } else {
            sharedReviews.take(partition, round);
          }
        });
    int room = agenda.isRushed() ? 0 : MAX_FOLLOW_UPS - agenda.urgentWork();
    agenda.takeFollowUps(
        Math.max(MIN_FOLLOW_UPS, room), partition -> sharedReviews.take(partition, round));
    // Otherwise each partition of a backlog is reviewed twice: to ask its members, and to decide.
    askAhead();
    for (Draft draft : round.drafts.values()) {
      if (!draft.reviewed) {
        review(draft);
      }
    }
    reviewWaitingForSlots(round);
    if (agenda.isRushed()) {
      balancer.putOff();
    } else if (policy.rebalance() && round.shared().isEmpty()) {
      balancer.act(round, this::track);
    }
  }

  private void reviewWaitingForSlots(Round round) {
    while (round.hasRoom()) {
      int waiting = slots.nextToTry();
      if (waiting < 0) {
        return;
      } else if (state.hasConfig(waiting)) {
        review(round.draft(waiting));
      }
    }
  }

  /** Asks for the signs of life that the next reviews will need. */
  void askAhead() {
    askedAhead = List.of();
    agenda.peekDue(Round.MAX_REVIEWS, this::askMembersAhead);
  }

  private void askMembersAhead(int partition) {
    if (!state.hasConfig(partition)) {
      return;
    }
    List<Member> members = state.config(partition).members();
    boolean news = !members.equals(askedAhead);
    askedAhead = members;
    if (news && !massRestart.isAwaitedBy(partition) && !facts.areAllBack(members)) {
      members.forEach(member -> fleet.refresh(facts.view(member)));
    }
  }

  private void review(Draft draft) {
    agenda.did(Work.DECISION);
    if (holds.isHeld(draft.partition) || draft.heir != 0) {
      track(draft);
      return;
    }
    for (Member member : draft.members()) {
      if (fleet.isAhead(fleet.view(member.node())) && !draft.isChanged()) {
        return;
      }
    }
    holds.nameCopies(draft);
    handovers.reviewPending(draft);
    succession.review(draft);
    handovers.review(draft);
    dismissals.review(draft);
    // A reserve takes no other node's place, so the rules for learners do not see it.
    draft.learners.removeIf(each -> each.isReserve() && each.node() != draft.primary().node());
    standIns.review(draft);
    repairs.review(draft);
    repairs.keepReserves(draft);
    holds.withdrawUnheardLearners(draft);
    track(draft);
  }

  private void track(Draft draft) {
    if (draft.isChanged()) {
      slots.track(draft);
      state.place(draft.config(), draft.notes());
    }
  }
}
