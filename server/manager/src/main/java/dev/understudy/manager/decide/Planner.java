package dev.understudy.manager.decide;

import dev.understudy.env.Address;
import dev.understudy.manager.Policy;
import dev.understudy.manager.health.ClosedPorts;
import dev.understudy.manager.health.CutPairs;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.HealthJudges;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.NodeEntry;
import dev.understudy.manager.state.NodeRecord;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Proposal;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.Room;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.DiskUse;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.raft.Raft;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Collects what nodes and operators ask for, and says in which order a batch takes it. */
public final class Planner {
  /** Each is pushed to three nodes of its own, where a batch's reviews share theirs. */
  private static final int MIN_ADMISSIONS = 10;

  private static final int MAX_ERRANDS = 100_000;

  private final ClusterState state;
  private final Agenda agenda;
  private final Fleet fleet;
  private final PartitionFacts facts;
  private final Registrar registrar;
  private final Proposals proposals;
  private final LogKeepers logKeepers;
  private final InheritedWaits waits;
  private final StartingMachines startingMachines;
  private final PartitionHolds holds;
  private final LeftoverCopies leftoverCopies;
  private final OperatorOrders orders;
  private final Reviews reviews;
  private final Regroupings regroupings;
  private final Policy policy;
  private final Batches batches;
  private final Map<Integer, Proposal> proposed = new LinkedHashMap<>();

  /** Proposals for which no write waits. A restarted fleet makes one for each partition. */
  private final Map<Integer, Proposal> admissions = new LinkedHashMap<>();

  private final ArrayDeque<Consumer<Round>> errands = new ArrayDeque<>();

  private boolean accused;
  private IntSupplier firstLevel = () -> Levels.FIRST;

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
      HealthJudges judges,
      ToLongFunction<byte[]> log,
      Policy policy,
      Replies replies) {
    this.state = state;
    this.agenda = agenda;
    this.fleet = judges.fleet();
    facts =
        new PartitionFacts(state, agenda, fleet, judges.cuts(), judges.surveys(), judges.silence());
    MassRestart massRestart = new MassRestart(facts);
    holds = new PartitionHolds(facts, parked -> proposed.putIfAbsent(parked.partition(), parked));
    registrar = new Registrar(facts, massRestart, holds, replies);
    leftoverCopies = new LeftoverCopies(facts, holds, this::submit);
    orders = new OperatorOrders(facts, holds, registrar, this::submit);
    logKeepers = new LogKeepers(facts);
    proposals = new Proposals(facts, logKeepers);
    waits = new InheritedWaits(facts);
    startingMachines = new StartingMachines(facts);
    this.policy = policy;
    regroupings = new Regroupings(facts, holds, policy, this::queue);
    reviews =
        new Reviews(
            facts,
            massRestart,
            holds,
            regroupings,
            new StandIns(facts, judges.suspicions(), waits, logKeepers),
            policy);
    batches = new Batches(facts, holds, log, new Contents());
  }

  public OperatorOrders orders() {
    return orders;
  }

  public LogKeepers logKeepers() {
    return logKeepers;
  }

  public Regroupings regroupings() {
    return regroupings;
  }

  public CopySlots slots() {
    return reviews.slots;
  }

  public ClosedPorts closedPorts() {
    return facts.fleet.closedPorts();
  }

  /** Whether the nodes that are up have tried to take the partition over, and cannot. */
  public boolean haveAllGivenUp(Config config) {
    return facts.failedTakeovers.haveAllGivenUp(config);
  }

  /** Whether the partition's takeovers keep failing for a cut between its nodes. */
  public boolean isCutApart(Config config) {
    return facts.failedTakeovers.keepMissingLiveNodes(config);
  }

  /** What the partition's primary has proposed, if the managers' doubts hold up the answer. */
  public @Nullable Proposal heldProposal(Config config) {
    Proposal parked = holds.parked(config.partition());
    return parked != null && parked.version() == config.version() ? parked : null;
  }

  public CutPairs cutPairs() {
    return facts.cutPairs;
  }

  /** Says how long a commit is likely to take, until one has shown it. */
  public void expectCommitsToTake(long nanos) {
    batches.commitNanos = nanos;
  }

  /** Says which feature level is enabled with the first layout, and so before any write. */
  public void layOutAt(IntSupplier level) {
    firstLevel = level;
  }

  public void register(NodeLink link, ReportMessage.Register form) {
    registrar.enqueue(link, form);
  }

  /**
   * Forgets the loops that a registered node's process no longer runs, once their copies have been
   * made elsewhere. Should its old directory return, they join anew.
   */
  public void forgetLoopsBeyond(NodeLink link) {
    for (NodeView view : fleet.loopsBeyond(link)) {
      if (view.entry().partitionCount() == 0) {
        Member gone = view.life();
        submit(round -> forgetLoop(view, gone, round));
      } else if (NodeIds.loop(link.life().node()) == 0) {
        // Their copies may have been put off for its return.
        for (int partition : view.entry().partitions()) {
          agenda.review(partition);
        }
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
    leftoverCopies.onQuestion(view, link, question);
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

  /** Calls back if no partition needs the last writes in that node's log. */
  public void ifSpare(int node, Runnable then) {
    leftoverCopies.ifSpare(node, then);
  }

  public void onStarting(int node) {
    startingMachines.onStarting(node);
  }

  public void onWaited(ReportMessage.Waited waited) {
    waits.onWaited(waited);
  }

  public void propose(Member proposer, Proposal proposal) {
    if (proposals.isCurrent(proposer, proposal)
        && !(proposal.kind() == Proposal.Kind.END && regroupings.takes(proposer, proposal))
        && !startingMachines.putsOff(
            proposal, batches.commitNanos, () -> propose(proposer, proposal))) {
      queue(proposal);
    }
  }

  private void queue(Proposal proposal) {
    boolean routine = proposal.isRoutineFor(state.config(proposal.partition()));
    (routine ? proposed : admissions).remove(proposal.partition());
    (routine ? admissions : proposed).put(proposal.partition(), proposal);
    agenda.wake();
  }

  public void onHandOver(NodeView view, ReportMessage.HandOver request) {
    Member asking = view.life();
    submit(round -> reviews.askedHandovers.start(asking, request, round));
  }

  public void onDepose(NodeView view, ReportMessage.Depose request) {
    Member asking = view.life();
    submit(round -> reviews.depositions.carryOut(asking, request, round));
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
    batches.onApplied(index);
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
    batches.forEachUncommitted(p -> state.place(state.config(p), state.notes(p)));
  }

  /** A full queue drops the errand; whoever asked will ask again. */
  private void submit(Consumer<Round> errand) {
    if (errands.size() < MAX_ERRANDS) {
      errands.add(errand);
      agenda.wake();
    }
  }

  private final class Contents implements Batches.Source {
    @Override
    public void fill(Round round) {
      decide(round);
    }

    @Override
    public void prepare() {
      reviews.askAhead();
    }

    @Override
    public boolean hasMore() {
      return agenda.hasDue() || !proposed.isEmpty() || !admissions.isEmpty();
    }
  }

  private void decide(Round round) {
    if (accused) {
      round.batch.doubtsConfirmed = true;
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
      reviews.act(round);
      regroupings.act(round);
    }
  }

  private void take(Map<Integer, Proposal> waiting, int limit, Round round) {
    Iterator<Proposal> each = waiting.values().iterator();
    while (each.hasNext() && round.drafts.size() < limit) {
      Proposal proposal = each.next();
      each.remove();
      if (!state.hasConfig(proposal.partition())) {
        continue;
      }
      if (holds.isHeld(proposal.partition())) {
        holds.park(proposal);
      } else if (state.config(proposal.partition()).version() == proposal.version()) {
        Draft draft = round.draft(proposal.partition());
        if (registrar.hasWaiting()) {
          StandIns.withdrawOffer(draft);
        }
        proposals.apply(draft, proposal);
      }
    }
  }

  private boolean layOutIfDue(Round round) {
    if (state.isLaidOut()
        || !round.batch.removedNodes.isEmpty()
        || round.batch.plan != null
        || fleet.views().size() < state.plan().expectedNodes()
        || awaitsLevelOfStreams()) {
      return false;
    }
    if (!state.isLayingOut() && round.batch.level == 0) {
      registrar.enableLevel(firstLevel.getAsInt(), round);
      round.batch.role = round.batch.level >= Levels.SECOND ? Role.NEW : null;
    }
    round.batch.layout = state.nextLayoutStep();
    round.afterCommit.add(this::onLayoutStep);
    return true;
  }

  private boolean awaitsLevelOfStreams() {
    return state.plan().streams() > 0
        && Math.max(state.level(), firstLevel.getAsInt()) < Levels.THIRD;
  }

  private void onLayoutStep() {
    if (state.isLaidOut()) {
      int partitions = state.plan().partitions();
      String reason = partitions + " partitions laid out on " + fleet.views().size() + " nodes";
      agenda.note(Event.Kind.LAID_OUT, NodeIds.NONE, reason);
      agenda.review(state.unsettled());
    }
  }

  public Policy policy() {
    return policy;
  }
}
