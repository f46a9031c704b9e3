package dev.understudy.raft;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Switchboard;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A recovered manager: holds the parts together, routes messages to them, and changes role. */
final class Replica implements Links.Listener {
  /** Also the heartbeat period. */
  static final long TICK_NANOS = 50_000_000;

  private static final int PROBE_EVERY_TICKS = 10;
  private static final int SAVE_MARKS_EVERY_TICKS = 2;

  final Environment env;
  final Limits limits;
  final long boot;
  final RaftLog log;
  final Applier applier;
  final Storage storage;
  final Links links;
  final Snapshots snapshots;
  final Election election;
  final Follower follower;
  private final RaftOptions options;
  private final RollbackCheck rollbackCheck;
  private final Founding founding;
  private final Runnable notifySoon;
  private @Nullable Leader leader;
  private long announcedSequence;
  private long ticks;
  private long warnedOfCluster;

  /** What a replica is given by the node that hosts it. */
  record Host(
      Environment env,
      Switchboard switchboard,
      RaftOptions options,
      Limits limits,
      Replicated state,
      Applier applier) {}

  Replica(Host host, Recovery.Result recovered, Runnable notifySoon) {
    this.env = host.env;
    this.limits = host.limits;
    this.options = host.options;
    this.applier = host.applier;
    this.notifySoon = notifySoon;
    this.boot = Recovery.newId(env);
    this.log = recovered.log();
    this.storage = new Storage(env, recovered, this::onSynced);
    this.links = new Links(env, host.switchboard, this);
    this.snapshots = new Snapshots(this, host.state, recovered.snapshot(), applier.loadedBytes());
    this.election = new Election(this);
    this.follower = new Follower(this);
    this.rollbackCheck = new RollbackCheck(this, recovered);
    this.founding = new Founding(this, options, recovered.everUsed());
  }

  void start() {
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

  boolean leads() {
    return leader != null;
  }

  @Nullable Leader leader() {
    return leader;
  }

  boolean isVouchedFor() {
    return rollbackCheck.hasPassed();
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

  void lead(long electionNanos) {
    env.log(Environment.Level.INFO, "manager " + id() + " leads term " + term());
    leader = new Leader(this, electionNanos);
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
    stepDown(reason);
    storage.promise(storage.promises().onDisk(Recovery.newId(env)));
    election.onNewTerm();
    follower.reset();
  }

  @Override
  public Envelope.Sender self() {
    DiskMark mark = new DiskMark(disk(), boot, storage.syncedSequence());
    return new Envelope.Sender(cluster(), id(), options.address(), mark);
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
    if (isStranger(from)) {
      return;
    }
    RaftMessage message = envelope.message();
    if (message instanceof RaftMessage.Probe) {
      List<Address> blankWith = founding.isBlank() ? options.managers() : null;
      reply.accept(
          new RaftMessage.Standing(storage.markOf(from.disk()), blankWith, options.init()));
    } else if (message instanceof RaftMessage.Standing standing) {
      rollbackCheck.onStanding(from, standing);
      founding.onStanding(from, standing);
    } else if (!rollbackCheck.hasAnswerFrom(from.id())) {
      links.send(from.address(), new RaftMessage.Probe());
    } else if (isVouchedFor()) {
      onConsensusMessage(from, message, reply);
    }
    storage.witness(from.mark());
  }

  private boolean isStranger(Envelope.Sender from) {
    boolean foreign = cluster() != 0 && from.cluster() != 0 && from.cluster() != cluster();
    if (foreign && from.cluster() != warnedOfCluster) {
      warnedOfCluster = from.cluster();
      env.log(
          Environment.Level.WARN,
          "ignoring the manager at %s, of cluster %016x".formatted(from.address(), from.cluster()));
    }
    return foreign || from.id() == id();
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
    }
  }

  private void onSynced() {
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
    election.onTick();
    if (ticks++ % PROBE_EVERY_TICKS == 0 || cluster() == 0 || !isVouchedFor()) {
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
      new Seating(this, leader).maintain();
      leader.tick();
    }
    snapshots.takeIfDue(
        leader != null && leader.feeds().stream().anyMatch(Feed::isSendingSnapshot));
  }

  private void broadcast(RaftMessage message) {
    for (Address peer : peers()) {
      links.send(peer, message);
    }
  }
}
