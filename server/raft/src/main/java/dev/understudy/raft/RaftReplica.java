package dev.understudy.raft;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Switchboard;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A recovered manager: holds the parts together, routes messages to them, and changes role. */
final class RaftReplica implements RaftLinks.Listener {
  /** Also the heartbeat period. */
  static final long TICK_NANOS = 50_000_000;

  private static final int PROBE_EVERY_TICKS = 10;
  private static final int SAVE_MARKS_EVERY_TICKS = 2;

  final Environment env;
  final Limits limits;
  final long boot;
  final RaftLog log;
  final RaftApplier applier;
  final LogWriter storage;
  final RaftLinks links;
  final RaftSnapshots snapshots;
  final Election election;
  final RaftFollower follower;
  final DiskTrust trust;
  final AnsweringManagers answeringManagers;
  final FlakyLinks flakyLinks;
  private final RaftOptions options;
  final Founding founding;
  private final Runnable notifySoon;
  final Replicated state;
  private @Nullable Leader leader;
  private long announcedSequence;
  private long ticks;
  private long warnedOfCluster;
  private long abandonedCluster;
  private boolean startingOver;

  /** What a replica is given by the node that hosts it. */
  record Host(
      Environment env,
      Switchboard switchboard,
      RaftOptions options,
      Limits limits,
      Replicated state,
      RaftApplier applier) {}

  RaftReplica(Host host, RaftRecovery.Result recovered, Runnable notifySoon) {
    this.env = host.env;
    this.limits = host.limits;
    this.options = host.options;
    this.applier = host.applier;
    this.state = host.state;
    this.notifySoon = notifySoon;
    this.boot = RaftRecovery.newId(env);
    this.log = recovered.log();
    this.storage = new LogWriter(env, recovered, boot, this::onSynced);
    this.links = new RaftLinks(env, host.switchboard, options, this);
    this.snapshots =
        new RaftSnapshots(this, host.state, recovered.snapshot(), applier.loadedBytes());
    this.election = new Election(this);
    this.follower = new RaftFollower(this);
    this.trust = new DiskTrust(this, recovered);
    this.flakyLinks = new FlakyLinks(env);
    this.answeringManagers = new AnsweringManagers(this);
    this.founding = new Founding(this, options, recovered.everUsed());
  }

  void start() {
    trust.readProof();
    links.listen();
    election.holdBack();
    tick();
  }

  int id() {
    return options.id();
  }

  long cluster() {
    return storage.promises().cluster();
  }

  long disk() {
    return storage.promises().disk();
  }

  long term() {
    return storage.promises().term();
  }

  /** Whether it is sure, and its own log has given its seat to no other incarnation. */
  boolean counts() {
    Seat seat = log.membership().seat(id());
    return seat != null && self().countsFor(seat);
  }

  boolean leads() {
    return leader != null;
  }

  @Nullable Leader leader() {
    return leader;
  }

  boolean isLed() {
    return leads() || follower.leader() != null;
  }

  long epoch() {
    return storage.lineage().epoch();
  }

  List<Long> writtenOff() {
    return storage.lineage().writtenOff();
  }

  /** While it is, it neither hears nor speaks. */
  boolean isStartingOver() {
    return startingOver;
  }

  /** The other members, or the managers that we were told of if the log names none. */
  List<Address> peers() {
    List<Seat> seats = log.membership().seats();
    List<Address> peers = new ArrayList<>(seats.isEmpty() ? options.managers() : List.of());
    seats.forEach(seat -> peers.add(seat.address()));
    peers.remove(options.address());
    return peers;
  }

  /** Has the replicated state told of whatever changed, once the current event is over. */
  void notifySoon() {
    notifySoon.run();
  }

  void commitThrough(long index) {
    if (index > log.commitIndex()) {
      log.commitThrough(index);
      notifySoon();
    }
  }

  void join(long cluster) {
    if (cluster() == 0) {
      storage.promise(storage.promises().inCluster(cluster));
      notifySoon();
    }
  }

  void observeTerm(long term) {
    if (term > term()) {
      stepDown("term " + term + " has begun");
      storage.promise(storage.promises().inTerm(term, 0));
      election.onNewTerm();
      follower.reset();
    }
  }

  void lead(long electionNanos, List<Envelope.Sender> electors, boolean bySureVoters) {
    env.log(Environment.Level.INFO, "manager " + id() + " leads term " + term());
    leader = new Leader(this, electionNanos, electors, bySureVoters ? null : state.doubt());
  }

  void stepDown(String reason) {
    if (leader != null) {
      env.log(Environment.Level.INFO, "manager " + id() + " no longer leads: " + reason);
      leader.close();
      leader = null;
      election.holdBack();
      notifySoon();
    }
  }

  /** Takes a new disk id, so that nothing this manager says counts until it is promoted again. */
  void giveUpSeat(String reason) {
    env.log(Environment.Level.ALARM, "manager " + id() + " rejoins as a learner: " + reason);
    withdraw(reason);
    takeNewDisk();
  }

  void writeOff(List<Long> disks) {
    storage.setLineage(storage.lineage().writingOff(disks));
  }

  /** See {@link Raft#abandon}. */
  void abandon() {
    founding.forbid();
    if (cluster() != 0) {
      abandonedCluster = cluster();
      startOver(
          "it leaves an empty cluster",
          () -> {
            storage.promise(storage.promises().inCluster(0).inTerm(0, 0));
            storage.setLineage(storage.lineage().inEpoch(0));
            applier.forgetCluster();
          });
    }
  }

  /** See {@link Raft#refound}. */
  void refound(long cluster, long epoch, List<Seat> learners, byte[] command) {
    if (epoch <= epoch()) {
      return;
    } else if (startingOver) {
      env.schedule(TICK_NANOS, () -> refound(cluster, epoch, learners, command));
      return;
    }
    startOver(
        "it founds epoch " + epoch,
        () -> {
          storage.promise(storage.promises().inCluster(cluster).inTerm(epoch, 0));
          storage.setLineage(storage.lineage().inEpoch(epoch));
          Seat own = new Seat(id(), options.address(), disk(), true);
          storage.append(new Membership(learners).with(own).toEntry(epoch));
          LogEntry.cut(epoch, command, limits.pieceBytes()).forEach(storage::append);
          election.standIn(TICK_NANOS);
        });
  }

  /**
   * Drops the log and the state, which may hold decisions that the group has gone on without. The
   * snapshot goes first, so that a crash cannot leave it beside the new log.
   */
  private void startOver(String reason, Runnable then) {
    if (startingOver) {
      return;
    }
    env.reached("raft: a manager starts over");
    env.log(Environment.Level.WARN, "manager " + id() + " drops its log: " + reason);
    startingOver = true;
    withdraw(reason);
    snapshots.erase(
        () -> {
          storage.restartAt(RaftSnapshot.NONE);
          applier.clear();
          takeNewDisk();
          then.run();
          notifySoon();
          resumeOnceSynced();
        });
  }

  private void resumeOnceSynced() {
    startingOver = !storage.arePromisesSynced();
    if (startingOver) {
      env.schedule(TICK_NANOS / 10, this::resumeOnceSynced);
    }
  }

  private void withdraw(String reason) {
    stepDown(reason);
    election.onNewTerm();
    follower.reset();
  }

  private void takeNewDisk() {
    storage.promise(storage.promises().onDisk(RaftRecovery.newId(env)));
    trust.onNewDisk();
  }

  @Override
  public Envelope.Sender self() {
    DiskMark mark = new DiskMark(disk(), boot, storage.syncedSequence());
    return new Envelope.Sender(
        cluster(), epoch(), id(), options.address(), mark, trust.incarnation());
  }

  @Override
  public void onGone(Address address) {
    Seat followed = follower.leader();
    if (followed != null && followed.address().equals(address)) {
      follower.forgetLeader();
      election.onLeaderGone(followed.id());
    }
  }

  @Override
  public void onMessage(Envelope envelope, Consumer<RaftMessage> reply) {
    Envelope.Sender from = envelope.from();
    if (startingOver || isStranger(from)) {
      return;
    }
    RaftMessage message = envelope.message();
    boolean fellow = cluster() != 0 && from.cluster() != 0;
    if (fellow && from.epoch() > epoch()) {
      startOver(
          "the managers have been rebuilt",
          () -> storage.setLineage(storage.lineage().inEpoch(from.epoch())));
    } else if (message instanceof RaftMessage.Probe) {
      reply.accept(standingFor(from));
    } else if ((fellow && from.epoch() < epoch()) || writtenOff().contains(from.disk())) {
      // It starts over when a probe of its own is answered.
      return;
    } else if (message instanceof RaftMessage.Standing standing) {
      onStanding(from, standing);
    } else if (cluster() == 0 && !founding.mayJoin(from.cluster())) {
      // A listed manager has just created the cluster, and will say so at the next probe.
      if (!options.managers().contains(from.address())) {
        warnOf(from);
      }
    } else if (!trust.mayWorkWith(from.id())) {
      links.send(from.address(), new RaftMessage.Probe());
    } else {
      if (cluster() == 0) {
        storage.setLineage(storage.lineage().inEpoch(from.epoch()));
      }
      onConsensusMessage(from, message, reply);
    }
    storage.witness(from);
  }

  private RaftMessage.Standing standingFor(Envelope.Sender asker) {
    return new RaftMessage.Standing(
        storage.markOf(asker.disk()),
        founding.isBlank() ? options.managers() : null,
        options.init(),
        isLed(),
        storage.isHealthy(),
        writtenOff());
  }

  private void onStanding(Envelope.Sender from, RaftMessage.Standing standing) {
    writeOff(standing.writtenOff());
    if (writtenOff().contains(disk())) {
      startOver("it has been written off", () -> {});
      return;
    }
    trust.onStanding(from, standing);
    founding.onStanding(from, standing);
    answeringManagers.onStanding(from, standing);
  }

  private boolean isStranger(Envelope.Sender from) {
    boolean foreign =
        from.cluster() != 0
            && (cluster() == 0 ? from.cluster() == abandonedCluster : from.cluster() != cluster());
    if (foreign) {
      warnOf(from);
    }
    return foreign || from.id() == id();
  }

  private void warnOf(Envelope.Sender from) {
    // A blank manager's first probes may be answered only after its own leader has called.
    if (from.cluster() != warnedOfCluster && ticks > PROBE_EVERY_TICKS) {
      warnedOfCluster = from.cluster();
      env.log(
          Environment.Level.WARN,
          "ignoring the manager at %s, of cluster %016x, which is not the cluster of %s"
              .formatted(from.address(), from.cluster(), options.managers()));
    }
  }

  private void onConsensusMessage(
      Envelope.Sender from, RaftMessage message, Consumer<RaftMessage> reply) {
    if (message instanceof RaftMessage.Append append) {
      follower.onAppend(from, append, reply);
    } else if (message instanceof RaftMessage.Appended appended) {
      observeTerm(appended.term());
      if (leader != null && appended.term() == term()) {
        leader.onAppended(from, appended);
      }
    } else if (message instanceof RaftMessage.Install install) {
      follower.onInstall(from, install, reply);
    } else if (message instanceof RaftMessage.Installed installed) {
      if (leader != null && installed.term() == term()) {
        leader.onInstalled(from, installed);
      }
    } else if (message instanceof RaftMessage.AskVote ask) {
      election.onAskVote(from, ask, reply);
    } else if (message instanceof RaftMessage.Vote vote) {
      election.onVote(from, vote);
    } else if (message instanceof RaftMessage.TakeOver takeOver && takeOver.term() == term()) {
      election.onTakeOver();
    } else if (message instanceof RaftMessage.Confirm confirm && confirm.boot() == boot) {
      trust.onConfirmed(confirm.incarnation());
    } else if (message instanceof RaftMessage.Offer offer && offer.term() == term() && leads()) {
      state.onOffer(from.id(), offer.weight());
    }
  }

  private void onSynced() {
    trust.onSynced();
    // The witnesses hear first, so that few acknowledgements rest on a mark that none of them has.
    if (storage.syncedSequence() > announcedSequence) {
      announcedSequence = storage.syncedSequence();
      broadcast(new RaftMessage.Synced());
    }
    election.onSynced();
    if (leader != null) {
      leader.advanceCommit();
    } else {
      follower.onSynced();
    }
  }

  private void tick() {
    env.schedule(TICK_NANOS, this::tick);
    links.tick();
    if (startingOver) {
      return;
    }

    election.onTick();
    answeringManagers.tick();
    if (ticks++ % PROBE_EVERY_TICKS == 0
        || cluster() == 0
        || !trust.isSure()
        || answeringManagers.isLeaderless()) {
      broadcast(new RaftMessage.Probe());
    }
    if (ticks % SAVE_MARKS_EVERY_TICKS == 0) {
      storage.saveMarks();
    }
    if (founding.tryToFound()) {
      election.standIn(TICK_NANOS);
      notifySoon();
    }
    if (leader != null) {
      new MembershipChanges(this, leader).maintain();
      leader.tick();
    }
    snapshots.takeIfDue(
        leader != null && leader.feeds().stream().anyMatch(EntryStream::isSendingSnapshot));
  }

  private void broadcast(RaftMessage message) {
    for (Address peer : peers()) {
      links.send(peer, message);
    }
  }
}
