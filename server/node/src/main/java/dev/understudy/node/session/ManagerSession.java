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
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.NodeState;
import dev.understudy.state.machine.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Registers a node with the managers, and keeps its configurations in step with theirs. */
public final class ManagerSession implements Managers {
  /** Time for new primaries to start serving, so that one report can say that they do. */
  private static final long SETTLE_NANOS = 200_000_000L;

  private static final long UNSETTLED_REPORT_NANOS = 500_000_000L;
  private static final long LEAVE_PATIENCE_NANOS = 10_000_000_000L;
  private static final long LEADERLESS_NANOS = 3_000_000_000L;
  private static final long REGISTER_PATIENCE_NANOS = 2_000_000_000L;

  private final Environment env;
  private final Switchboard switchboard;
  private final NodeLog log;
  private final NodeState state;
  private final Identity identity;
  private final Listener node;
  private final ManagerGroup group;
  private final Petitions petitions;
  private final Verifications verifications;
  private final Confirmations confirmations;
  private final Surveyor surveyor;
  private final Deletions deletions;
  private final Reporter reporter;
  private final FirstJoin firstJoin;
  private final Recollection recollection;
  private final HeardVersion heard;

  private final Map<Integer, Address> addresses = new HashMap<>();
  private final List<Runnable> leavers = new ArrayList<>();
  private final Spans steps = new Spans();
  private List<Integer> failedPeers = List.of();
  private Era era = Era.FIRST;

  /** The version through which every configuration has come, and the link that brought it. */
  private long receivedVersion;

  private @Nullable ManagerLink deliverer;

  /** The same, once the replicas have taken them all. */
  private long syncedVersion;

  private int partitions;

  private ManagerSession(
      Environment env,
      Switchboard switchboard,
      NodeLog log,
      NodeState state,
      Identity identity,
      List<Address> managers,
      Listener node) {
    this.env = env;
    this.switchboard = switchboard;
    this.log = log;
    this.state = state;
    this.identity = identity;
    this.node = node;
    group =
        new ManagerGroup(
            env, address -> new ManagerLink(env, switchboard, address, new Conversation()));
    reporter = new Reporter(env, log, state, group, node, () -> syncedVersion, this::ping);
    petitions = new Petitions(env, group, () -> reporter.reportChange(UNSETTLED_REPORT_NANOS));
    verifications =
        new Verifications(
            env,
            group,
            node::hasTakenConfigs,
            proposal -> petitions.propose(proposal, Petitions.Urgency.ROUTINE));
    recollection =
        new Recollection(env, log, identity, node, group, this::ping, this::askToBeInvited);
    heard = new HeardVersion(env);

    firstJoin = new FirstJoin(env, managers, group, this::askToBeInvited);
    confirmations = new Confirmations(env, group);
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
            new Identity(schema, loops, rack, self),
            distinct,
            listener);
    switchboard.identify(log.cluster(), log.self());
    Arrival arrival =
        new Arrival(
            env,
            switchboard,
            distinct,
            appointment -> {
              session.group.setFleetSize(appointment.fleetSize());
              distinct.forEach(session.group::add);
              session.insistOnRegistering();
            });
    Runnable arrive =
        () -> {
          listener.onArriving();
          arrival.knock();
        };
    session.recollection.read(() -> session.heard.read(log, arrive));
    return session;
  }

  /** Until it reports, nothing else would show this node that a connection has died silently. */
  private void insistOnRegistering() {
    env.schedule(
        REGISTER_PATIENCE_NANOS + group.spreadNanos(),
        () -> {
          if (syncedVersion == 0) {
            group.reach().checkWhileWaiting(group.hasLeader() ? 0 : REGISTER_PATIENCE_NANOS);
            askToBeInvited();
            insistOnRegistering();
          }
        });
  }

  private ReportMessage.Ping ping() {
    return new ReportMessage.Ping(syncedVersion, heard.get(), identity.loops());
  }

  private void askToBeInvited() {
    group.all().forEach(link -> link.ask(ping()));
  }

  @Override
  public void suspect(List<Suspicion> suspicions, boolean isNews) {
    petitions.suspect(suspicions, isNews);
  }

  @Override
  public void propose(Proposal proposal) {
    verifications.withdraw(proposal.partition());
    petitions.propose(proposal, Petitions.Urgency.URGENT);
  }

  @Override
  public void proposeAtLeisure(Proposal proposal) {
    verifications.add(proposal);
  }

  @Override
  public void withdraw(int partition) {
    verifications.withdraw(partition);
    petitions.withdraw(partition);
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
    if (syncedVersion < receivedVersion) {
      syncedVersion = receivedVersion;
      Objects.requireNonNull(deliverer).send(new ReportMessage.Ack(syncedVersion));
    }
  }

  private void takeConfigs() {
    if (!node.hasTakenConfigs()) {
      node.takeConfigs();
      onConfigsTaken();
    }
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
    leavers.add(mayStop);
    reporter.leave();
    long now = env.nanos();
    env.schedule(0, () -> awaitHandover(now, now));
  }

  @Override
  public boolean hasFailed(int peer) {
    return failedPeers.contains(peer);
  }

  @Override
  public Readiness readiness() {
    return reporter.readiness();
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

  /** Without a leader nothing can be handed over, as when every process is stopped at once. */
  private void awaitHandover(long askedNanos, long lastLedNanos) {
    long now = env.nanos();
    long ledNanos = group.hasLeader() ? now : lastLedNanos;
    if (syncedVersion == 0 || leavers.isEmpty()) {
      releaseLeavers();
    } else if (now - askedNanos >= LEAVE_PATIENCE_NANOS || now - ledNanos >= LEADERLESS_NANOS) {
      env.log(Environment.Level.WARN, "stopping although some roles were not handed over");
      releaseLeavers();
    } else {
      env.schedule(LEAVE_PATIENCE_NANOS / 100, () -> awaitHandover(askedNanos, ledNanos));
    }
  }

  @Override
  public @Nullable Address addressOf(int peer) {
    return addresses.get(peer);
  }

  @Override
  public Era era() {
    return era;
  }

  @Override
  public boolean believesPeerOf(Era theirs) {
    recollection.onFounded(theirs.epoch());
    return theirs.equals(era) && theirs.epoch() == recollection.epoch();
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
  public void passOn(ReportMessage word) {
    if (group.hasLeader()) {
      group.leaderOrAll().forEach(link -> link.send(word));
    }
  }

  @Override
  public void onCleared(Era theirs, long knownVersion) {
    if (knownVersion == heard.get() && theirs.epoch() == era.epoch() && theirs.isAfter(era)) {
      env.reached("a node enters an era through a peer");
      takeConfigs();
      era = theirs;
    }
  }

  @Override
  public void stopIfReplacedIn(Era theirs) {
    if (theirs.mayReplaceOneOf(era)) {
      String name = NodeIds.processName(log.self().node());
      env.halt("another process has registered as " + name + ", and has taken its place");
    }
  }

  @Override
  public void learnAddress(NodeAddress address) {
    addresses.putIfAbsent(address.node(), address.address());
  }

  private void releaseLeavers() {
    List<Runnable> released = List.copyOf(leavers);
    leavers.clear();
    released.forEach(Runnable::run);
  }

  private void onInvite(ManagerLink link, ReportMessage.Invite invite) {
    if (log.cluster() == 0 && !firstJoin.mayJoin(invite.cluster())) {
      return;
    }
    if (log.cluster() == 0 || (log.cluster() == invite.cluster() && log.epoch() < link.epoch())) {
      log.join(invite.cluster(), link.epoch(), () -> register(link, invite));
    } else {
      register(link, invite);
    }
  }

  private void register(ManagerLink link, ReportMessage.Invite invite) {
    switchboard.identify(log.cluster(), log.self());
    if (invite.cluster() != log.cluster()) {
      // That manager had no cluster yet when it greeted us, or its handshake would have said so.
      onForeignCluster(link);
      return;
    }

    // A boot that registers again, with rebuilt managers, has already answered for its losses.
    link.send(
        new ReportMessage.Register(
            invite.registeredBoot(),
            syncedVersion != 0,
            identity.rack(),
            identity.address(),
            identity.schema(),
            log.mark(),
            log.earlierBoots(),
            syncedVersion == 0 && log.lostUnknownPartitions(),
            log.provenBoots(),
            syncedVersion == 0 && log.isBehindProof(),
            node.heldPartitions(),
            node.damagedPartitions()));
  }

  /** A registered node goes on serving, since its own managers may yet return. */
  private void onForeignCluster(ManagerLink link) {
    if (syncedVersion == 0) {
      env.halt(
          "the manager at " + link.address + " belongs to another cluster than this directory");
    }
    link.dial();
  }

  /** Until it has taken a delta's last configuration, this node counts as having missed it. */
  private void onSynced(ManagerLink link, ReportMessage.Synced synced, List<Config> configs) {
    boolean registered = syncedVersion != 0;
    if (!registered && !recollection.isStored()) {
      link.send(new ReportMessage.Ack(0));
      return;
    }
    if (registered && synced.partitions() != partitions) {
      env.halt("this node has left an empty cluster for one with other partitions; start it again");
      return;
    }
    partitions = synced.partitions();
    heard.raise(synced.toVersion());
    boolean gapless = synced.whole() || (registered && synced.fromVersion() <= receivedVersion);
    if (registered || synced.whole()) {
      // A deposed leader's delta may come late, and must not bring back an old address or schema.
      boolean current = synced.toVersion() >= receivedVersion;
      Era told = new Era(link.epoch(), synced.leap());
      // A node that changes eras takes all at once, or it would pass on old ones as of the new.
      boolean inEra = told.equals(era);
      if (!inEra) {
        takeConfigs();
      }
      era = told.isAfter(era) ? told : era;
      for (NodeAddress peer : synced.addresses()) {
        if (current || !addresses.containsKey(peer.node())) {
          addresses.put(peer.node(), peer.address());
        }
      }
      if (!registered || (current && synced.schema().length > 0)) {
        node.onSchema(synced.schema());
      }
      if (gapless) {
        receivedVersion = Math.max(receivedVersion, synced.toVersion());
        deliverer = link;
      }
      if (!registered) {
        syncedVersion = receivedVersion;
        node.onRegistered(syncedVersion, synced.partitions(), synced.provenBoots(), configs);
      } else if (!configs.isEmpty()) {
        node.onConfigs(configs);
      }
      if (!inEra) {
        node.takeConfigs();
      }
      syncedVersion = node.hasTakenConfigs() ? receivedVersion : syncedVersion;
    }
    link.send(
        gapless
            ? new ReportMessage.Ack(syncedVersion)
            : new ReportMessage.Resync(syncedVersion, node.heldPartitions()));
    if (!registered || !configs.isEmpty()) {
      reporter.reportChange(SETTLE_NANOS + (registered ? group.lullNanos() : 0));
    }
  }

  private ReportMessage.Holding holding(int partition) {
    boolean held = Collections.binarySearch(log.partitions(), partition) >= 0;
    if (!held) {
      return new ReportMessage.Holding(partition, false, 0, 0, null, null);
    }
    Position end = state.partition(partition).recoverableEnd();
    byte[] note = log.partition(partition).note();
    return new ReportMessage.Holding(
        partition,
        end != null,
        end == null ? 0 : end.term(),
        end == null ? 0 : end.index(),
        log.partition(partition).isDamaged() ? null : log.partition(partition).summary(),
        note.length == 0 ? null : StoredConfig.fromBytes(note).config());
  }

  /** What one manager says. */
  private final class Conversation implements ManagerLink.Listener {
    private List<Config> delta = List.of();

    @Override
    public void onOpen(ManagerLink link) {
      delta = List.of();
      link.ask(ping());
      petitions.sendTo(link);
    }

    @Override
    public void onMessage(ManagerLink link, ReportMessage message) {
      if (link.epoch() < recollection.epoch()) {
        group.onNotLeader(link);
      }
      if (!mayOvertakeConfigs(message)) {
        takeConfigs();
      }
      if (recollection.takes(link, message)) {
        return;
      }
      boolean newLeader =
          message instanceof ReportMessage.FromLeader word && group.onLeader(link, word.raftTerm());
      if (message instanceof ReportMessage.Reported answer) {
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
        link.send(new ReportMessage.Ack(syncedVersion));
      } else if (message instanceof ReportMessage.Summons) {
        link.ask(ping());
      } else if (message instanceof ReportMessage.ForPeer forPeer) {
        node.onWordFor(forPeer);
      } else if (message instanceof ReportMessage.Invite invite) {
        onInvite(link, invite);
      } else if (message instanceof ReportMessage.NotLeader follower) {
        group.learn(follower.managers());
        if (group.onNotLeader(link)) {
          reporter.reportWithin(0);
        }
      } else if (message instanceof ReportMessage.Confirmed confirmed) {
        confirmations.onConfirmed(confirmed, syncedVersion);
      } else if (message instanceof ReportMessage.Expendable expendable) {
        deletions.onAnswer(expendable);
      } else if (message instanceof ReportMessage.Noted) {
        petitions.onNoted();
      } else if (message instanceof ReportMessage.Survey survey) {
        surveyor.survey(link, survey.targets());
      } else if (message instanceof ReportMessage.Waited waited) {
        node.onWaited(waited.partition(), waited.term(), waited.nanos());
      } else if (message instanceof ReportMessage.MayStop mayStop) {
        failedPeers = mayStop.failedPeers();
        releaseLeavers();
      } else if (message instanceof ReportMessage.Resume resume) {
        node.onResume(resume.partition());
      } else if (message instanceof ReportMessage.Inspect inspect) {
        link.send(holding(inspect.partition()));

      } else if (message instanceof ReportMessage.Rejected rejected) {
        env.halt("the managers refused this node: " + rejected.reason());
      }
      if (newLeader) {
        petitions.onNewLeader(link);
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
        readiness().onRejected();
      }
    }

    @Override
    public boolean hasLeader() {
      return group.hasLeader();
    }

    @Override
    public boolean isRegistered() {
      return syncedVersion != 0;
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
