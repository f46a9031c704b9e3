package dev.understudy.manager.decide;

import dev.understudy.env.Address;
import dev.understudy.env.Work;
import dev.understudy.manager.Policy;
import dev.understudy.manager.health.ClosedPorts;
import dev.understudy.manager.health.Cuts;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.Judges;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.NodeEntry;
import dev.understudy.manager.state.NodeRecord;
import dev.understudy.manager.state.Outcomes;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Proposal;
import dev.understudy.protocol.Room;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.DiskUse;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.raft.Raft;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides one batch at a time, on the committed configurations. Whatever arrives while a batch is
 * being committed goes into the next, so batching needs no timer and every change is a
 * compare-and-set.
 */
public final class Planner {
  private static final int MAX_FOLLOW_UPS = 200;
  private static final int MIN_FOLLOW_UPS = 10;

  /** Each is pushed to three nodes of its own, where a batch's reviews share theirs. */
  private static final int MIN_ADMISSIONS = 10;

  private static final int MAX_ERRANDS = 100_000;
  private static final long MARKS_PERIOD_NANOS = 250_000_000L;

  /** Nothing waits for marks, so they may hold a decision up for one part in this many. */
  private static final int COMMITS_PER_MARKS = 16;

  /** An image that is younger than the last marks passes, so slow commits get more of the time. */
  private static final long OLDEST_MARKS_NANOS = 2_000_000_000L;

  private static final int LEAST_COMMITS_PER_MARKS = 4;

  private static final long SLOW_COMMIT_NANOS = 100_000_000L;
  private static final int GATHERINGS_PER_COMMIT = 8;

  /** Answers from before it are still fresh after it. */
  private static final long LONGEST_GATHERING_NANOS = 100_000_000L;

  private static final long REFUSED_PAUSE_NANOS = 20_000_000L;

  private final ClusterState state;
  private final Agenda agenda;
  private final Fleet fleet;
  private final ToLongFunction<byte[]> log;
  private final Policy policy;
  private final Facts facts;
  private final Crowd crowd;
  private final Registrar registrar;
  private final Proposals proposals;
  private final Succession succession;
  private final Dismissals dismissals;
  private final Handovers handovers;
  private final StandIns standIns;
  private final InheritedWaits waits;
  private final Latecomers latecomers;
  private final Repairs repairs;
  private final CopySlots slots;
  private final Balancer balancer;
  private final Tally tally;
  private final Holds holds;
  private final Cohorts cohorts;
  private final Leftovers leftovers;
  private final Orders orders;
  private final Map<Integer, Proposal> proposed = new LinkedHashMap<>();

  /** Proposals for which no write waits. A restarted fleet makes one for each partition. */
  private final Map<Integer, Proposal> admissions = new LinkedHashMap<>();

  private final ArrayDeque<Consumer<Round>> errands = new ArrayDeque<>();

  private @Nullable Round inFlight;
  private List<Member> askedAhead = List.of();
  private long inFlightIndex;
  private long inFlightSinceNanos;
  private long commitNanos;
  private long marksStoredNanos;
  private boolean marksDue;
  private boolean accused;
  private Gathering gathering = Gathering.NOT_BEGUN;

  /** The short wait before a slow commit, for what would otherwise need the next one. */
  private enum Gathering {
    NOT_BEGUN,
    UNDER_WAY,
    OVER
  }

  /** Answers to nodes that ask to register. */
  public interface Replies {
    /** The link's life is committed. */
    void onRegistered(NodeLink link, List<Integer> held);

    /** The registration answered an invitation that is out of date. */
    void invite(NodeLink link);
  }

  /** The log takes commands as {@link Raft#propose} does. */
  public Planner(
      ClusterState state,
      Agenda agenda,
      Judges judges,
      ToLongFunction<byte[]> log,
      Policy policy,
      Replies replies) {
    this.state = state;
    this.agenda = agenda;
    this.fleet = judges.fleet();
    this.log = log;
    this.policy = policy;
    facts = new Facts(state, agenda, fleet, judges.cuts(), judges.surveys(), judges.silence());
    crowd = new Crowd(facts);
    holds = new Holds(facts, parked -> proposed.putIfAbsent(parked.partition(), parked));
    cohorts = new Cohorts(facts, holds, this::review);
    registrar = new Registrar(facts, crowd, holds, replies);
    leftovers = new Leftovers(facts, holds, this::submit);
    orders = new Orders(facts, holds, registrar, this::submit);
    proposals = new Proposals(facts);
    succession = new Succession(facts);
    dismissals = new Dismissals(facts);
    handovers = new Handovers(facts);
    waits = new InheritedWaits(facts);
    standIns = new StandIns(facts, judges.suspicions(), waits);
    latecomers = new Latecomers(facts);
    slots = new CopySlots(fleet, agenda, policy);
    repairs = new Repairs(facts, slots, policy);
    balancer = new Balancer(facts, handovers, repairs);
    tally = new Tally(agenda);

    for (int partition : state.isLaidOut() ? state.unsettled() : new int[0]) {
      slots.track(new Draft(state.config(partition), state.notes(partition)));
      agenda.review(partition);
    }
    marksStoredNanos = agenda.now();
    agenda.onWork(this::decide);
    agenda.every(MARKS_PERIOD_NANOS, this::storeMarks);
  }

  public Orders orders() {
    return orders;
  }

  public CopySlots slots() {
    return slots;
  }

  public ClosedPorts closedPorts() {
    return facts.fleet.closedPorts();
  }

  public Cuts cuts() {
    return facts.cuts;
  }

  /** Says how long a commit is likely to take, until one has shown it. */
  public void expectCommitsToTake(long nanos) {
    commitNanos = nanos;
  }

  public void register(NodeLink link, ReportMessage.Register form) {
    registrar.enqueue(link, form);
  }

  /**
   * Forgets the loops that a registered node's process no longer runs, once their copies have been
   * made elsewhere. Should its old directory return, they join anew.
   */
  public void forgetLoopsBeyond(NodeLink link) {
    int machine = NodeIds.machine(link.life().node());
    for (int loop = Math.max(1, link.loops()); loop < NodeIds.MAX_LOOPS; loop++) {
      NodeView view = fleet.find(NodeIds.of(machine, loop));
      if (view != null && view.entry().partitionCount() == 0) {
        Member gone = view.life();
        submit(round -> forgetLoop(view, gone, round));
      }
    }
  }

  private void forgetLoop(NodeView view, Member gone, Round round) {
    // The first placement counts on every node that was there when it began.
    if (view.life().equals(gone)
        && !state.isLayingOut()
        && !holds.awaits(view.node())
        && fleet.link(view) == null
        && Overrides.forget(view, round, fleet)) {
      String reason = view.name() + " no longer runs loop " + NodeIds.loop(view.node());
      agenda.note(Event.Kind.NODE_OPERATED, view.node(), reason);
      round.afterCommit.add(registrar::reconsiderSchemaSoon);
    }
  }

  public void onLeftovers(NodeView view, NodeLink link, ReportMessage.Leftovers question) {
    leftovers.onQuestion(view, link, question);
  }

  /** Takes what a node says of its space, once the partitions are laid out. */
  public void onDisk(NodeView view, @Nullable DiskUse disk) {
    state.placement().setDisk(view.node(), disk);
    if (disk != null && (disk.room() != Room.ENOUGH || state.placement().isOutgrown(view.node()))) {
      for (int partition : view.entry().partitions()) {
        if (!state.config(partition).learners().isEmpty()) {
          agenda.review(partition);
        }
      }
    }
  }

  public void onStarting(int node) {
    latecomers.onStarting(node);
  }

  public void onWaited(ReportMessage.Waited waited) {
    waits.onWaited(waited);
  }

  public void propose(Member proposer, Proposal proposal) {
    if (proposals.isCurrent(proposer, proposal)
        && !latecomers.putsOff(proposal, commitNanos, () -> propose(proposer, proposal))) {
      boolean routine = proposal.isRoutineFor(state.config(proposal.partition()));
      (routine ? proposed : admissions).remove(proposal.partition());
      (routine ? admissions : proposed).put(proposal.partition(), proposal);
      agenda.wake();
    }
  }

  /** Takes the damage that a node found, and calls back once that is committed. */
  public void onDamage(NodeView view, List<Integer> damaged, Runnable then) {
    if (damaged.isEmpty()) {
      then.run();
      return;
    }
    submit(
        round -> {
          registrar.onDamage(view, damaged, round);
          round.afterCommit.add(then);
        });
  }

  /** Takes a registered life's word that it knows of nothing that the managers have forgotten. */
  public void onAgrees(Member life) {
    if (holds.awaits(life.node()) && state.entry(life.node()).record().life().equals(life)) {
      submit(round -> holds.onHeard(life.node(), round));
    }
  }

  /** Ends this group's decisions, since a node knows of some that it has forgotten. */
  public void onAccused() {
    accused = true;
    agenda.wake();
  }

  /** Whether a partition that it leads may have a later configuration than the managers know. */
  public boolean mayHaveBeenSucceeded(NodeView view) {
    return state.doubts().awaitsAnyone()
        && Arrays.stream(view.entry().partitions())
            .anyMatch(
                each -> state.config(each).primary().node() == view.node() && holds.isHeld(each));
  }

  public void onSeated(List<Address> managers) {
    submit(round -> round.batch.seatedManagers.addAll(managers));
  }

  /** Goes on from a configuration that a node holds, if the managers have forgotten it. */
  public void adopt(Config held) {
    submit(round -> Overrides.adopt(held, round, state, fleet, agenda));
  }

  /** Makes later versions exceed one that a node holds, once all that it holds has been adopted. */
  public void catchUpWith(NodeView view, long version) {
    submit(
        round -> {
          round.raiseVersionFloor(version);
          fleet.setAhead(view, false);
          fleet.update(view, view.record());
        });
  }

  /** A command of this leadership has been applied. */
  public void onApplied(long index) {
    Round round = inFlight;
    if (round == null || index != inFlightIndex) {
      return;
    }
    commitNanos = agenda.now() - inFlightSinceNanos;
    if (agenda.isRushed()) {
      // The nodes are told when this turn ends, which the next batch would put off.
      agenda.after(0, () -> finish(round));
    } else {
      finish(round);
    }
  }

  private void finish(Round round) {
    inFlight = null;
    round.afterCommit.forEach(Runnable::run);
    agenda.wake();
  }

  /** Takes what was never committed out of the placement, which outlives this leadership. */
  public void end() {
    if (!state.isLaidOut()) {
      return;
    }
    for (NodeEntry entry : state.entries()) {
      NodeRecord record = entry.record();
      state.placement().setNode(record.node(), record.rack(), record.use());
    }
    if (inFlight != null) {
      inFlight.forEachPartition(p -> state.place(state.config(p), state.notes(p)));
    }
  }

  private void storeMarks() {
    long longest = Math.max(OLDEST_MARKS_NANOS, LEAST_COMMITS_PER_MARKS * commitNanos);
    if (agenda.now() - marksStoredNanos >= Math.min(COMMITS_PER_MARKS * commitNanos, longest)) {
      marksDue = true;
      agenda.wake();
    }
  }

  /** A full queue drops the errand; whoever asked will ask again. */
  private void submit(Consumer<Round> errand) {
    if (errands.size() < MAX_ERRANDS) {
      errands.add(errand);
      agenda.wake();
    }
  }

  private void decide() {
    if (inFlight != null || gathering == Gathering.UNDER_WAY) {
      return;
    } else if (gathering == Gathering.NOT_BEGUN && commitNanos >= SLOW_COMMIT_NANOS) {
      gather();
      return;
    }
    gathering = Gathering.NOT_BEGUN;
    Round round = new Round(state);
    if (accused) {
      round.batch.doubtsConfirmed = true;
      commit(round);
      return;
    }
    // Proposals go first, so that what is learnt of their subjects in this batch has the last word.
    take(proposed, Round.MAX_REVIEWS, round);
    take(admissions, Math.max(MIN_ADMISSIONS, Round.MAX_REVIEWS - agenda.urgentWork()), round);
    registrar.reconsiderSchema(round);
    while (!errands.isEmpty()) {
      errands.remove().accept(round);
    }
    // A registration is answered with the number of partitions, so it waits for the plan.
    if (state.hasPlan() && !layOutIfDue(round)) {
      registrar.act(round);
    }
    if (state.isLaidOut()) {
      reviewPartitions(round);
    }
    commit(round);
  }

  /** Lets a verdict share its commit with the appointments that wait for signs of life. */
  private void gather() {
    gathering = Gathering.UNDER_WAY;
    askAhead();
    agenda.after(
        Math.min(commitNanos / GATHERINGS_PER_COMMIT, LONGEST_GATHERING_NANOS),
        () -> {
          gathering = Gathering.OVER;
          agenda.wake();
        });
  }

  private void take(Map<Integer, Proposal> waiting, int limit, Round round) {
    Iterator<Proposal> each = waiting.values().iterator();
    while (each.hasNext() && round.drafts.size() < limit) {
      Proposal proposal = each.next();
      each.remove();
      if (holds.isHeld(proposal.partition())) {
        holds.park(proposal);
      } else if (state.config(proposal.partition()).version() == proposal.version()) {
        Draft draft = round.draft(proposal.partition());
        if (registrar.hasWaiting()) {
          standIns.withdrawOffer(draft);
        }
        proposals.apply(draft, proposal);
      }
    }
  }

  private boolean layOutIfDue(Round round) {
    if (state.isLaidOut()
        || !round.batch.removedNodes.isEmpty()
        || fleet.views().size() < state.plan().expectedNodes()) {
      return false;
    }
    round.batch.layout = state.nextLayoutStep();
    round.afterCommit.add(this::onLayoutStep);
    return true;
  }

  private void onLayoutStep() {
    if (state.isLaidOut()) {
      int partitions = state.plan().partitions();
      String reason = partitions + " partitions laid out on " + fleet.views().size() + " nodes";
      agenda.note(Event.Kind.LAID_OUT, NodeIds.NONE, reason);
      agenda.review(state.unsettled());
    }
  }

  private void reviewPartitions(Round round) {
    cohorts.beginRound();
    agenda.takeDue(
        round::hasRoom,
        partition -> {
          if (crowd.isAwaitedBy(partition)) {
            agenda.hold(partition);
          } else {
            cohorts.take(partition, round);
          }
        });
    int room = agenda.isRushed() ? 0 : MAX_FOLLOW_UPS - agenda.urgentWork();
    agenda.takeFollowUps(
        Math.max(MIN_FOLLOW_UPS, room), partition -> cohorts.take(partition, round));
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
      }
      review(round.draft(waiting));
    }
  }

  private void askAhead() {
    askedAhead = List.of();
    agenda.peekDue(Round.MAX_REVIEWS, this::askMembersAhead);
  }

  private void askMembersAhead(int partition) {
    List<Member> members = state.config(partition).members();
    boolean news = !members.equals(askedAhead);
    askedAhead = members;
    if (news && !crowd.isAwaitedBy(partition) && !facts.areAllBack(members)) {
      members.forEach(member -> fleet.refresh(facts.view(member)));
    }
  }

  private void review(Draft draft) {
    agenda.did(Work.DECISION);
    if (holds.isHeld(draft.partition)) {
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
    standIns.review(draft);
    repairs.review(draft);
    holds.withdrawUnheardLearners(draft);
    track(draft);
  }

  private void track(Draft draft) {
    if (draft.isChanged()) {
      slots.track(draft);
      state.place(draft.config(), draft.notes());
    }
  }

  private void commit(Round round) {
    Outcomes batch = round.batch;
    round.drafts.values().removeIf(draft -> !draft.isChanged());
    for (Draft draft : round.drafts.values()) {
      holds.guardSuccession(draft, round);
      batch.configs.add(draft.checkedConfig());
      if (!draft.notes().isEmpty()) {
        batch.notes.add(draft.notes());
      }
    }
    batch.configs.addAll(round.shared());
    tally.note(round);
    batch.events.addAll(agenda.takeEvents());
    fleet.drainInto(batch, marksDue);
    marksDue = false;
    if (batch.isEmpty() && !round.mustCommit) {
      round.afterCommit.forEach(Runnable::run);
      if (agenda.hasDue() || !proposed.isEmpty() || !admissions.isEmpty()) {
        agenda.after(0, agenda::wake);
      }
    } else {
      // One change can open the way for the next, such as a drop after a handover.
      round.afterCommit.add(() -> round.forEachPartition(agenda::followUp));
      inFlight = round;
      inFlightSinceNanos = agenda.now();
      marksStoredNanos = inFlightSinceNanos;
      append(batch.encode());
    }
  }

  private void append(byte[] command) {
    inFlightIndex = log.applyAsLong(command);
    if (inFlightIndex == Raft.REFUSED) {
      agenda.after(REFUSED_PAUSE_NANOS, () -> append(command));
    }
  }
}
