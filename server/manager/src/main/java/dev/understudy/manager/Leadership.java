package dev.understudy.manager;

import dev.understudy.env.Environment;
import dev.understudy.manager.decide.Planner;
import dev.understudy.manager.group.LateManagers;
import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.HealthJudges;
import dev.understudy.manager.health.LateMachines;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.link.Callers;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.link.NodeLinks;
import dev.understudy.manager.serve.Builds;
import dev.understudy.manager.serve.ConfigPusher;
import dev.understudy.manager.serve.Departures;
import dev.understudy.manager.serve.OperatorDesk;
import dev.understudy.manager.serve.StatusQueue;
import dev.understudy.manager.serve.SupervisorWaits;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Health;
import dev.understudy.manager.state.NodeEntry;
import dev.understudy.manager.state.NodeRecord;
import dev.understudy.manager.state.Outcomes;
import dev.understudy.manager.work.Agenda;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Suspicion;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.Span;
import dev.understudy.protocol.operations.Spans;
import dev.understudy.protocol.report.Charter;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.raft.Raft;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One term as leader. All that it believes is soft, and ends with it. */
final class Leadership implements NodeLinks.Listener {
  private final Environment env;
  private final Spans timeline;
  private final ClusterState state;
  private final Raft raft;
  private final NodeLinks links;
  private final Callers callers;
  private final Agenda agenda;
  private final Fleet fleet;
  private final HealthJudges judges;
  private final LateMachines lateMachines;
  private final ConfigPusher pusher;
  private final Planner planner;
  private final Departures departures;
  private final OperatorDesk operations;
  private final SupervisorWaits supervisorWaits;
  private final StatusQueue statuses;
  private final LateManagers lateManagers;
  private @Nullable Charter charter;

  /** The partitions that can go on by the batch that is being applied. */
  private int endedWaits;

  Leadership(
      Environment env,
      ManagerOptions options,
      ClusterState state,
      Raft raft,
      NodeLinks links,
      Callers callers,
      Spans timeline,
      Supplier<OperatorMessage.Status> status) {
    this.env = env;
    this.timeline = timeline;
    this.state = state;
    this.raft = raft;
    this.links = links;
    this.callers = callers;
    agenda = new Agenda(env);
    fleet = new Fleet(state, agenda, links::of, raft.term());
    fleet.judgeOnlyWhile(raft::hearsMajority);
    judges = HealthJudges.of(fleet);
    lateMachines = new LateMachines(fleet, options.policy().copyDelayNanos());
    pusher =
        new ConfigPusher(
            state, agenda, fleet, raft.cluster(), raft.term(), this::charter, env::wallMillis);
    planner = new Planner(state, agenda, judges, raft::propose, options.policy(), pusher);
    planner.expectCommitsToTake(raft.syncNanos());
    planner.logKeepers().spare(options.id());
    planner.logKeepers().onlyOf(id -> raft.seats().stream().anyMatch(seat -> seat.id() == id));
    departures = new Departures(state, agenda, fleet);
    Builds builds = new Builds(state, fleet, raft, options.id(), env.buildLevel());
    planner.layOutAt(builds::levelOfNewCluster);
    builds.watch(agenda, planner.orders());
    operations = new OperatorDesk(state, agenda, fleet, planner, pusher, raft, builds);
    supervisorWaits = new SupervisorWaits(state, fleet, operations.view());
    statuses = new StatusQueue(agenda, status);
    lateManagers = new LateManagers(env, options.address(), raft, state, planner::onSeated);
    agenda.note(
        Event.Kind.MANAGER_ELECTED,
        options.id(),
        "manager:" + options.id() + " leads in term " + raft.term());
    if (options.init() != null) {
      planner.orders().create(options.init());
    }
    takeOver();
  }

  /** Acts on the complaints heard as a follower, and speaks to those nodes first. */
  private void takeOver() {
    List<NodeLink> open = links.all().stream().filter(this::agrees).toList();
    for (NodeLink link : open) {
      NodeView view = registered(link);
      if (view != null
          && hasSpoken(link)
          && !pusher.isAhead(view, link)
          && !link.suspicions().isEmpty()
          && agenda.now() - link.complainedNanos() < ReportMessage.Complaints.LAPSE_NANOS) {
        onComplaints(view, link.suspicions(), link.complainedNanos());
        pusher.enqueue(view.node());
      }
    }
    pusher.introduce(open);
  }

  private boolean hasSpoken(NodeLink link) {
    return link.hasPingedSince(state.doubts().lastLeap());
  }

  /** Weighs what a node knows of the managers' versions. */
  private boolean agrees(NodeLink link) {
    if (state.hasForgotten(link.knownVersion())) {
      planner.onAccused();
      return false;
    } else if (hasSpoken(link)) {
      planner.onAgrees(link.life());
    }
    return true;
  }

  /** The same through a peer. A process that has been replaced does not speak for its node. */
  private void onTestimony(NodeLink peer, ReportMessage.Testimony said) {
    if (!said.era().equals(links.era())) {
      return;
    } else if (state.hasForgotten(said.knownVersion())) {
      planner.onAccused();
      return;
    }
    NodeView view = fleet.find(said.life().node());
    if (view != null && view.life().equals(said.life())) {
      planner.onAgrees(said.life());
    }
    peer.send(new ReportMessage.Cleared(said.life(), said.era(), said.knownVersion()));
  }

  /** Only a life that has been registered has peers, so any other than the last is replaced. */
  private void judgeRival(NodeLink peer, Member life) {
    NodeEntry entry = state.find(life.node());
    if (entry != null && !entry.record().life().isLost() && !entry.record().life().equals(life)) {
      peer.send(new ReportMessage.Replaced(life, links.era()));
    }
  }

  OperatorDesk operations() {
    return operations;
  }

  boolean isRushed() {
    return agenda.isRushed();
  }

  StatusQueue statuses() {
    return statuses;
  }

  void onNode(NodeEntry entry, @Nullable NodeRecord before) {
    if (before == null) {
      fleet.add(entry);
      charter = null;
    }
    pusher.enqueueByUrgency(entry.record().node());
  }

  void onConfig(Config config, @Nullable Config before) {
    pusher.onConfig(config, before);
    if (before != null && endsAWait(config, before)) {
      endedWaits++;
    }
  }

  private boolean endsAWait(Config config, Config before) {
    boolean ends = config.term() != before.term();
    for (int i = 0; i < before.members().size() && !ends; i++) {
      int node = before.members().get(i).node();
      ends = config.member(node) == null && isDown(node);
    }
    return ends;
  }

  private boolean isDown(int node) {
    NodeView view = fleet.find(node);
    return view != null && view.health() == Health.DOWN;
  }

  void onApplied(long index, Outcomes batch) {
    if (endedWaits > 0) {
      long now = env.wallMillis();
      timeline.add(new Span(Span.Step.DECIDED, now, now, endedWaits));
      endedWaits = 0;
    }
    batch.events.forEach(agenda::announce);
    batch.events.stream()
        .filter(Event::isVerdict)
        .forEach(verdict -> timeline.note(Span.Step.VERDICT, verdict.wallMillis()));
    if (!batch.removedNodes.isEmpty() || batch.enabledSchema.length > 0 || batch.level > 0) {
      charter = null;
    }
    if (batch.enabledSchema.length > 0 || (batch.role != null && batch.layout == null)) {
      fleet.views().forEach(view -> pusher.enqueue(view.node()));
    }
    if (batch.layout != null && state.isLaidOut()) {
      pusher.spreadLayout();
      // The placement was built from the committed records, which beliefs may be ahead of.
      for (NodeView view : fleet.views()) {
        state.placement().setNode(view.node(), view.record().rack(), view.record().use());
      }
    }
    planner.onApplied(index);
  }

  void end() {
    lateManagers.close();
    agenda.end();
    planner.end();
  }

  @Override
  public void onMessage(NodeLink link, ReportMessage message) {
    if (!state.isLaidOut() && !callers.allowAFreshStart()) {
      return;
    } else if (link.pingedVersion() >= 0 && !hasSpoken(link)) {
      pusher.greet(link);
      return;
    } else if (message instanceof ReportMessage.Ping
        ? !agrees(link)
        : state.hasForgotten(link.knownVersion())) {
      return;
    }
    NodeView view = registered(link);
    if (message instanceof ReportMessage.Create create) {
      ClusterPlan.decode(create.plan()).ifPresent(planner.orders()::create);
    } else if (message instanceof ReportMessage.Register form) {
      planner.register(link, form);
    } else if (message instanceof ReportMessage.Starting starting) {
      planner.onStarting(starting.node());
    } else if (message instanceof ReportMessage.AskIfSpare question) {
      planner.ifSpare(question.node(), () -> link.send(new ReportMessage.Spare()));
    } else if (message instanceof ReportMessage.Ping) {
      pusher.greet(link);
    } else if (view == null && message instanceof ReportMessage.Report) {
      pusher.greet(link);
    }
    if (view != null) {
      fleet.onHeard(view);
      onRegisteredMessage(link, view, message);
    }
  }

  @Override
  public void onClosed(NodeLink link) {
    NodeView view = registered(link);
    if (view != null) {
      fleet.expectAnswer(view);
    }
  }

  /** The node whose committed and believed life this link is from. */
  private @Nullable NodeView registered(NodeLink link) {
    NodeView view = fleet.find(link.life().node());
    return view != null && view.life().equals(link.life()) && fleet.link(view) == link
        ? view
        : null;
  }

  private void onRegisteredMessage(NodeLink link, NodeView view, ReportMessage message) {
    if (message instanceof ReportMessage.Report report) {
      onReport(link, view, report);
    } else if (message instanceof ReportMessage.Ack ack) {
      fleet.onAnswer(view, ack.syncedVersion());
      if (view.report() == null) {
        planner.forgetLoopsBeyond(link);
      }
      if (fleet.isAhead(view) || ack.syncedVersion() > view.entry().lastChange()) {
        planner.catchUpWith(view, ack.syncedVersion());
      }
    } else if (message instanceof ReportMessage.Propose propose) {
      planner.propose(view.life(), propose.proposal());
      pusher.introduce(link);
    } else if (message instanceof ReportMessage.HandOver request) {
      planner.onHandOver(view, request);
    } else if (message instanceof ReportMessage.Depose request) {
      planner.onDepose(view, request);
    } else if (message instanceof ReportMessage.StillLate word) {
      lateMachines.onWord(view, word);
    } else if (message instanceof ReportMessage.Complaints complaints) {
      onComplaints(view, complaints.suspicions(), agenda.now());
    } else if (message instanceof ReportMessage.Confirm confirm
        && !planner.mayHaveBeenSucceeded(view)) {
      planner
          .orders()
          .afterFreshCommit(
              () ->
                  link.send(
                      new ReportMessage.Confirmed(
                          confirm.askedNanos(), view.entry().lastChange())));
    } else if (message instanceof ReportMessage.Testimony testimony) {
      onTestimony(link, testimony);
    } else if (message instanceof ReportMessage.Rival rival) {
      planner.orders().afterFreshCommit(() -> judgeRival(link, rival.life()));
    } else if (message instanceof ReportMessage.Surveyed answer) {
      judges.surveys().onSurveyed(view, answer);
    } else if (message instanceof ReportMessage.Waited waited) {
      planner.onWaited(waited);
    } else if (message instanceof ReportMessage.Leftovers question) {
      planner.onLeftovers(view, link, question);
      pusher.tellOfEnded(view, question.partitions());
    } else if (message instanceof ReportMessage.Loads loads) {
      planner.regroupings().onLoads(view, loads);
    } else if (message instanceof ReportMessage.Resync resync) {
      pusher.resync(view, resync.syncedVersion(), resync.held());
    } else if (message instanceof ReportMessage.Steps steps) {
      steps.spans().forEach(timeline::add);
    } else if (message instanceof ReportMessage.Newer newer) {
      planner.adopt(newer.held());
    } else if (message instanceof ReportMessage.Holding holding) {
      operations.onHolding(view, holding);
    } else if (message instanceof ReportMessage.Stock stock) {
      operations.onStock(view, stock);
    }
  }

  private void onComplaints(NodeView view, List<Suspicion> suspicions, long sentNanos) {
    judges.suspicions().onComplaints(view, suspicions, sentNanos);
  }

  private Charter charter() {
    if (charter == null) {
      charter = state.charter();
    }
    return charter;
  }

  private void onReport(NodeLink link, NodeView view, ReportMessage.Report report) {
    judges.vitals().onReport(view, report);
    if (!view.record().machine().equals(report.machine())) {
      fleet.update(view, view.record().on(report.machine()));
    }
    if (state.isLaidOut() && !view.life().isLogKeeper()) {
      planner.onDisk(view, report.disk());
    }
    pusher.onReport(view, report.syncedVersion());
    planner.forgetLoopsBeyond(link);
    operations.onReport(view, report);
    planner.regroupings().onReport(link, report);
    if (state.isLaidOut() && !agenda.isRushed()) {
      link.keepTold(charter());
    }
    if (report.leaving()) {
      departures.onLeaving(view);
    }
    planner.onDamage(
        view,
        report.damaged(),
        () ->
            link.send(
                new ReportMessage.Reported(
                    raft.term(),
                    state.version(),
                    report.sequence(),
                    judges.vitals().intervalNanos(view) / 1_000_000,
                    supervisorWaits.of(view, link, report),
                    fleet.views().size(),
                    links.managers(),
                    state.level(),
                    env.wallMillis())));
  }
}
