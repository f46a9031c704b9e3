package dev.understudy.node.session;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.log.NodeLog;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Era;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Proposal;
import dev.understudy.protocol.Rack;
import dev.understudy.protocol.StoredConfig;
import dev.understudy.protocol.Suspicion;
import dev.understudy.protocol.operations.Span;
import dev.understudy.protocol.operations.Spans;
import dev.understudy.protocol.report.RebuildMessage;
import dev.understudy.protocol.report.Remnant;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.report.Stage;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.NodeState;
import dev.understudy.state.machine.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes each word between a node and the managers to the part that it concerns. */
public final class ManagerSession implements Managers {
  /** Time for new primaries to start serving, so that one report can say that they do. */
  private static final long SETTLE_NANOS = 200_000_000L;

  private static final long UNSETTLED_REPORT_NANOS = 500_000_000L;

  private final Environment env;
  private final NodeLog log;
  private final NodeState state;
  private final NodeProfile identity;
  private final Listener node;
  private final ManagerGroup group;
  private final PendingRequests pendingRequests;
  private final UnhurriedProposals verifications;
  private final ConfigConfirmations confirmations;
  private final Surveyor surveyor;
  private final Deletions deletions;
  private final Reporter reporter;
  private final RebuildAnswers rebuildAnswers;
  private final HeardVersion heard;

  private final Spans steps = new Spans();
  private final ConfigFeed feed;
  private final Registration registration;
  private final PlannedStop plannedStop;
  private final ColdStart coldStart;

  private ManagerSession(
      Environment env,
      Switchboard switchboard,
      NodeLog log,
      NodeState state,
      NodeProfile identity,
      List<Address> managers,
      Listener node) {
    this.env = env;
    this.log = log;
    this.state = state;
    this.identity = identity;
    this.node = node;
    heard = new HeardVersion(env);
    coldStart = new ColdStart(env, switchboard, this::mayBeInCluster);
    feed = new ConfigFeed(env, node, heard, coldStart::onPeers);
    group =
        new ManagerGroup(
            env, address -> new ManagerLink(env, switchboard, address, new Conversation()));
    reporter = new Reporter(env, log, state, group, node, feed::syncedVersion, this::ping);
    pendingRequests =
        new PendingRequests(
            env, group, this::ping, () -> reporter.reportChange(UNSETTLED_REPORT_NANOS));
    verifications =
        new UnhurriedProposals(
            env,
            group,
            node::hasTakenConfigs,
            proposal -> pendingRequests.propose(proposal, PendingRequests.Urgency.ROUTINE));
    rebuildAnswers =
        new RebuildAnswers(env, log, identity, node, group, this::ping, this::askToBeInvited);

    registration =
        new Registration(
            env,
            switchboard,
            log,
            state,
            identity,
            node,
            group,
            feed,
            managers,
            this::askToBeInvited);
    plannedStop = new PlannedStop(env, group, reporter, feed);
    confirmations = new ConfigConfirmations(env, group);
    surveyor = new Surveyor(env, switchboard);
    deletions = new Deletions(env, group);
  }

  /** Starts looking for the managers. The listener hears nothing from inside this call. */
  public static Managers start(
      Environment env,
      Switchboard switchboard,
      NodeLog log,
      NodeState state,
      byte[] schema,
      int loops,
      Rack rack,
      Address self,
      List<Address> managers,
      Listener listener) {
    List<Address> distinct = managers.stream().distinct().toList();
    ManagerSession session =
        new ManagerSession(
            env,
            switchboard,
            log,
            state,
            new NodeProfile(
                schema,
                loops,
                rack,
                self,
                state.takesStreams() && env.buildLevel() >= Levels.THIRD),
            distinct,
            listener);
    switchboard.identify(log.cluster(), log.self());
    RegistrationTurn registrationTurn =
        new RegistrationTurn(
            env,
            switchboard,
            distinct,
            appointment -> {
              session.group.setFleetSize(appointment.fleetSize());
              distinct.forEach(session.group::add);
              session.registration.insist();
            });
    Runnable arrive =
        () -> {
          listener.onArriving();
          registrationTurn.knock();
        };
    session.rebuildAnswers.read(() -> session.heard.read(log, arrive));
    return session;
  }

  private ReportMessage.Ping ping() {
    return new ReportMessage.Ping(feed.syncedVersion(), heard.get(), identity.loops());
  }

  private boolean mayBeInCluster(int peer) {
    return rebuildAnswers.mayList(peer);
  }

  private void askToBeInvited() {
    group.all().forEach(link -> link.ask(ping()));
  }

  @Override
  public Rack rack() {
    return identity.rack();
  }

  @Override
  public void suspect(List<Suspicion> suspicions, boolean isNews) {
    pendingRequests.suspect(suspicions, isNews);
    plannedStop.onSuspicions(suspicions);
    reporter.readiness().onComplaints(!suspicions.isEmpty());
  }

  @Override
  public void propose(Proposal proposal) {
    verifications.withdraw(proposal.partition());
    pendingRequests.propose(proposal, PendingRequests.Urgency.URGENT);
  }

  @Override
  public void proposeLeavingOut(Proposal proposal) {
    pendingRequests.proposeLeavingOut(proposal);
  }

  @Override
  public void proposeAtLeisure(Proposal proposal) {
    verifications.add(proposal);
  }

  @Override
  public void withdraw(int partition) {
    verifications.withdraw(partition);
    pendingRequests.withdraw(partition);
    deletions.withdraw(partition);
  }

  @Override
  public void askToDelete(int partition, Runnable delete) {
    deletions.add(partition, delete);
  }

  @Override
  public long confirmedNanos() {
    return confirmations.confirmedNanos();
  }

  @Override
  public void confirm(int partition, Runnable then) {
    confirmations.confirm(partition, then);
  }

  @Override
  public void reportDamage(int partition, Runnable heard) {
    reporter.reportDamage(partition, heard);
  }

  @Override
  public void reportSoon() {
    reporter.reportSoon();
  }

  @Override
  public void onConfigsTaken() {
    feed.onTaken();
  }

  @Override
  public void reportNewer(Config held) {
    group.leaderOrAll().forEach(link -> link.send(new ReportMessage.Newer(held)));
  }

  @Override
  public void reportWait(int partition, long term, long nanos) {
    group
        .leaderOrAll()
        .forEach(link -> link.send(new ReportMessage.Waited(partition, term, nanos)));
  }

  @Override
  public void leave(Runnable mayStop) {
    plannedStop.ask(mayStop);
  }

  @Override
  public boolean hasFailed(int peer) {
    return plannedStop.hasFailed(peer);
  }

  @Override
  public boolean isReady(boolean serving) {
    return feed.isRegistered()
        ? reporter.readiness().isReady(serving, env.nanos())
        : coldStart.isUnderWay()
            && reporter.readiness().stage() != Stage.NEW
            && group.all().stream().noneMatch(ManagerLink::isRejected);
  }

  @Override
  public void noteStep(Span.Step step, long wallMillis) {
    steps.note(step, wallMillis);
  }

  @Override
  public void noteCommit(long waitedNanos) {
    reporter.noteCommit(waitedNanos);
  }

  private void tellSteps(ManagerLink leader) {
    List<Span> news = steps.take();
    if (!news.isEmpty()) {
      leader.send(new ReportMessage.Steps(news));
    }
  }

  @Override
  public @Nullable Address addressOf(int peer) {
    return feed.addressOf(peer);
  }

  @Override
  public boolean allowsOneCopy() {
    return feed.allowsOneCopy();
  }

  @Override
  public Era era() {
    return feed.era();
  }

  @Override
  public boolean believesPeerOf(Era theirs) {
    rebuildAnswers.onFounded(theirs.epoch());
    return theirs.equals(era()) && theirs.epoch() == rebuildAnswers.epoch();
  }

  @Override
  public void learnVersion(long version) {
    heard.raise(version);
  }

  @Override
  public long knownVersion() {
    return heard.get();
  }

  @Override
  public List<Address> addresses() {
    return group.all().stream().map(link -> link.address).toList();
  }

  @Override
  public boolean hasLeader() {
    return group.hasLeader();
  }

  @Override
  public long spreadNanos() {
    return group.spreadNanos();
  }

  @Override
  public int fleetSize() {
    return group.fleetSize();
  }

  @Override
  public void passOn(ReportMessage word) {
    if (group.hasLeader()) {
      group.leaderOrAll().forEach(link -> link.send(word));
    }
  }

  @Override
  public void onCleared(Era theirs, long knownVersion) {
    feed.onCleared(theirs, knownVersion);
  }

  @Override
  public void stopIfReplacedIn(Era theirs) {
    if (theirs.mayReplaceOneOf(era())) {
      String name = NodeIds.processName(log.self().node());
      env.halt("another process has registered as " + name + ", and has taken its place");
    }
  }

  @Override
  public void learnAddress(NodeAddress address) {
    feed.learnAddress(address);
  }

  private void onSynced(ManagerLink link, ReportMessage.Synced synced, List<Config> configs) {
    boolean registered = feed.isRegistered();
    if (!registered && !rebuildAnswers.isStored()) {
      link.send(new ReportMessage.Ack(0));
      return;
    }
    node.onManagerClock(synced.wallMillis());
    feed.onDelta(link, synced, configs);
    if (!registered || !configs.isEmpty()) {
      reporter.reportChange(SETTLE_NANOS + (registered ? group.lullNanos() : 0));
    }
  }

  private ReportMessage.Holding holding(int partition) {
    Remnant remnant = state.regrouper().remnantOf(partition);
    if (!log.holds(partition)) {
      return new ReportMessage.Holding(partition, false, 0, 0, null, null, 0, remnant, 0, false);
    }
    Position end = state.replicated(partition).recoverableEnd();
    byte[] note = log.partition(partition).note();
    long settled =
        Math.max(
            log.partition(partition).committedIndex(), state.replicated(partition).reachedIndex());
    return new ReportMessage.Holding(
        partition,
        end != null,
        end == null ? 0 : end.term(),
        end == null ? 0 : end.index(),
        log.partition(partition).isDamaged() ? null : log.partition(partition).summary(),
        StoredConfig.in(note),
        end == null ? 0 : Math.max(0, end.index() - settled),
        remnant,
        log.partition(partition).unreadIndex(),
        state.replicated(partition).hasUnreadRows());
  }

  /** What one manager says. */
  private final class Conversation implements ManagerLink.Listener {
    private List<Config> delta = List.of();

    @Override
    public void onOpen(ManagerLink link) {
      delta = List.of();
      link.ask(ping());
      pendingRequests.sendTo(link);
    }

    @Override
    public void onMessage(ManagerLink link, ReportMessage message) {
      if (link.epoch() < rebuildAnswers.epoch()) {
        group.onNotLeader(link);
      }
      if (!mayOvertakeConfigs(message)) {
        feed.takeAll();
      }
      if (rebuildAnswers.takes(link, message)) {
        return;
      }
      boolean newLeader =
          message instanceof ReportMessage.FromLeader word && group.onLeader(link, word.raftTerm());
      if (message instanceof ReportMessage.Reported answer) {
        node.onManagerClock(answer.wallMillis());
        reporter.onReported(answer);
        tellSteps(link);
        heard.onReported(answer.raftTerm(), answer.version());
        node.onLevel(answer.level());
        group.follow(answer.managers());
        group.setFleetSize(answer.fleetSize());
      } else if (message instanceof ReportMessage.Configs part) {
        delta = new ArrayList<>(delta);
        delta.addAll(part.configs());
      } else if (message instanceof ReportMessage.Synced synced) {
        List<Config> configs = delta;
        delta = List.of();
        onSynced(link, synced, configs);
      } else if (message instanceof ReportMessage.Probe) {
        link.send(new ReportMessage.Ack(feed.syncedVersion()));
      } else if (message instanceof ReportMessage.Summons) {
        link.ask(ping());
      } else if (message instanceof ReportMessage.ForPeer forPeer) {
        node.onWordFor(forPeer);
      } else if (message instanceof ReportMessage.Invite invite) {
        registration.onInvite(link, invite);
      } else if (message instanceof ReportMessage.NotLeader follower) {
        node.onFollowingManagerClock(link.manager(), follower.wallMillis());
        group.learn(follower.managers());
        if (group.onNotLeader(link)) {
          reporter.reportWithin(0);
        }
        pendingRequests.sendBackedProposals();
      } else if (message instanceof ReportMessage.Confirmed confirmed) {
        confirmations.onConfirmed(confirmed, feed.syncedVersion());
      } else if (message instanceof ReportMessage.Expendable expendable) {
        deletions.onAnswer(expendable);
      } else if (message instanceof ReportMessage.Noted) {
        pendingRequests.onNoted();
      } else if (message instanceof ReportMessage.Survey survey) {
        surveyor.survey(link, survey.targets());
      } else if (message instanceof ReportMessage.Waited waited) {
        node.onWaited(waited.partition(), waited.term(), waited.nanos());
      } else if (message instanceof ReportMessage.MayStop mayStop) {
        plannedStop.onGranted(mayStop);
      } else if (message instanceof ReportMessage.Resume resume) {
        node.onResume(resume.partition());
      } else if (message instanceof ReportMessage.AcceptClocks) {
        node.onClocksAccepted();
      } else if (message instanceof ReportMessage.AskLoads) {
        Stream.ofNullable(node.loads()).forEach(link::send);
      } else if (message instanceof ReportMessage.End end) {
        node.onEnd(end);
      } else if (message instanceof ReportMessage.AskStock) {
        link.send(new ReportMessage.Stock(log.partitions()));
      } else if (message instanceof ReportMessage.Inspect inspect) {
        link.send(holding(inspect.partition()));

      } else if (message instanceof ReportMessage.Rejected rejected) {
        env.halt("the managers refused this node: " + rejected.reason());
      }
      if (newLeader) {
        coldStart.onLeader();
        pendingRequests.onNewLeader(link);
        if (!(message instanceof ReportMessage.Reported)) {
          reporter.onNewLeader();
        }
      }
    }

    /** Any other may count on what was sent before it. */
    private static boolean mayOvertakeConfigs(ReportMessage message) {
      return message instanceof ReportMessage.Configs
          || message instanceof ReportMessage.Synced
          || message instanceof ReportMessage.Probe
          || message instanceof ReportMessage.AskLoads
          || message instanceof ReportMessage.Reported
          || message instanceof ReportMessage.Noted
          || message instanceof ReportMessage.Survey
          || message instanceof ReportMessage.Confirmed
          || message instanceof RebuildMessage.Keep
          || message instanceof ReportMessage.NotLeader;
    }

    @Override
    public void onClosed(ManagerLink link) {
      group.onNotLeader(link);
      if (link.isRejected() && !group.hasLeader()) {
        reporter.readiness().onRejected();
      }
    }

    @Override
    public boolean hasLeader() {
      return group.hasLeader();
    }

    @Override
    public boolean isRegistered() {
      return feed.isRegistered();
    }

    @Override
    public long spreadNanos() {
      return group.spreadNanos();
    }

    @Override
    public long lullNanos() {
      return group.lullNanos();
    }
  }
}
