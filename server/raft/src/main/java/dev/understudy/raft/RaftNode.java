package dev.understudy.raft;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Switchboard;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the manager holds: it answers for the replica, and tells the state what has changed. */
final class RaftNode implements Raft {
  private static final String NOT_LEADER = "this manager does not lead";

  private final Environment env;
  private final Replicated state;
  private final RaftApplier applier;
  private @Nullable RaftReplica replica;
  private long announcedTerm;
  private @Nullable Seat announcedLeader;
  private List<Seat> announcedSeats = List.of();
  private long announcedEpoch;
  private boolean notifyDue;

  private RaftNode(Environment env, Replicated state) {
    this.env = env;
    this.state = state;
    this.applier = new RaftApplier(env, state);
  }

  static RaftNode start(
      Environment env,
      Switchboard switchboard,
      RaftOptions options,
      Limits limits,
      Replicated state) {
    RaftNode node = new RaftNode(env, state);
    RaftReplica.Host host =
        new RaftReplica.Host(env, switchboard, options, limits, state, node.applier);
    new RaftRecovery(env, options, node.applier, recovered -> node.onRecovered(host, recovered))
        .start();
    return node;
  }

  @Override
  public long propose(byte[] command) {
    Leader leader = announcedLeadership();
    return leader == null ? REFUSED : leader.propose(command);
  }

  @Override
  public boolean isLeader() {
    return announcedLeadership() != null;
  }

  @Override
  public long term() {
    return replica == null ? 0 : replica.term();
  }

  @Override
  public List<byte[]> unapplied() {
    return replica == null ? List.of() : applier.unapplied(replica.log);
  }

  @Override
  public long syncNanos() {
    return replica == null ? 0 : replica.storage.syncNanos();
  }

  @Override
  public boolean isUnableToCommit() {
    Leader leader = announcedLeadership();
    return leader != null && leader.isUnableToCommit();
  }

  @Override
  public @Nullable Seat leader() {
    if (replica == null) {
      return null;
    }
    return replica.leads()
        ? replica.log.membership().seat(replica.id())
        : replica.follower.leader();
  }

  @Override
  public boolean isUpToDate() {
    return isLeader() || (replica != null && replica.follower.isCaughtUp(applier.appliedIndex()));
  }

  @Override
  public boolean isReady() {
    if (replica == null || !replica.log.membership().isVoter(replica.id(), replica.disk())) {
      return false;
    }
    return replica.answeringManagers.awaitsOthersToStart()
        || (isUpToDate()
            && replica.counts()
            && new Membership(seats()).isVoter(replica.id(), replica.disk()));
  }

  @Override
  public boolean awaitsFounders() {
    return replica != null && replica.founding.awaitsOnlyUnstarted();
  }

  @Override
  public long cluster() {
    return replica == null ? 0 : replica.cluster();
  }

  @Override
  public List<Seat> seats() {
    return replica == null
        ? List.of()
        : replica.log.membershipAt(replica.log.commitIndex()).seats();
  }

  @Override
  public long epoch() {
    return replica == null ? 0 : replica.epoch();
  }

  @Override
  public boolean isLeaderless() {
    return replica != null && !replica.isStartingOver() && replica.answeringManagers.isLeaderless();
  }

  @Override
  public @Nullable ElectionWait waiting() {
    return replica == null ? null : replica.answeringManagers.waiting();
  }

  @Override
  public String objectionToWritingOff(int id) {
    Seat seat = replica == null ? null : replica.log.membership().seat(id);
    if (replica == null || seat == null) {
      return "there is no manager:" + id + " in the cluster";
    } else if (!replica.log.membership().everyone(replica.writtenOff()).contains(seat)) {
      return "";
    }
    ElectionWait wait = waiting();
    if (wait == null) {
      return changeSeats(seating -> seating.objectionToWritingOff(seat));
    } else if (wait.kind() != ElectionWait.Kind.EVIDENCE) {
      return "a write-off would not help: " + wait.explanation();
    }
    return wait.awaited().contains(id) ? "" : "manager:" + id + " answers; " + wait.explanation();
  }

  @Override
  public void writeOff(int id) {
    if (replica != null && objectionToWritingOff(id).isEmpty()) {
      long disk = Objects.requireNonNull(replica.log.membership().seat(id)).disk();
      replica.writeOff(disk == 0 ? List.of() : List.of(disk));
    }
  }

  @Override
  public void abandon() {
    if (replica != null) {
      replica.abandon();
    }
  }

  @Override
  public void refound(long cluster, long epoch, List<Seat> learners, byte[] command) {
    Objects.requireNonNull(replica).refound(cluster, epoch, learners, command);
  }

  @Override
  public boolean hearsMajority() {
    Leader leader = announcedLeadership();
    return leader != null && leader.hearsMajority();
  }

  @Override
  public int zoneOf(Seat seat) {
    return replica == null ? UNKNOWN_ZONE : replica.links.zoneOf(seat.address());
  }

  @Override
  public boolean isReachable(int id) {
    Leader leader = announcedLeadership();
    return leader != null && leader.isReachable(id);
  }

  @Override
  public int buildLevel(Address manager) {
    return replica == null ? 0 : replica.links.buildLevel(manager);
  }

  @Override
  public String add(int id, Address address) {
    return changeSeats(seating -> seating.add(id, address));
  }

  @Override
  public String remove(int id) {
    return changeSeats(seating -> seating.remove(id));
  }

  @Override
  public boolean transferLeadership(int id) {
    Leader leader = announcedLeadership();
    return leader != null && leader.handOver(id);
  }

  @Override
  public void offerToLead(long weight) {
    Seat leader = replica == null ? null : replica.follower.leader();
    if (replica != null && leader != null) {
      replica.links.sendBack(leader.address(), new RaftMessage.Offer(replica.term(), weight));
    }
  }

  /** The disk id that it is sure of, or 0. */
  long sureOfDisk() {
    return replica != null && replica.counts() ? replica.disk() : 0;
  }

  private String changeSeats(Function<MembershipChanges, String> change) {
    Leader leader = announcedLeadership();
    return replica == null || leader == null
        ? NOT_LEADER
        : change.apply(new MembershipChanges(replica, leader));
  }

  private @Nullable Leader announcedLeadership() {
    return replica != null && replica.term() == announcedTerm ? replica.leader() : null;
  }

  private void onRecovered(RaftReplica.Host host, RaftRecovery.Result recovered) {
    replica = new RaftReplica(host, recovered, this::notifySoon);
    replica.start();
    notifySoon();
  }

  private void notifySoon() {
    if (!notifyDue) {
      notifyDue = true;
      env.atEndOfTurn(this::notifyState);
    }
  }

  private void notifyState() {
    RaftReplica running = Objects.requireNonNull(replica);
    applier.announceCluster(running.cluster());
    if (announcedTerm != 0 && !isLeader()) {
      announcedTerm = 0;
      state.onDeposed();
    }
    notifyDue = applier.applySome(running.log);
    if (notifyDue) {
      // A timer, unlike the end of this turn, lets heartbeats through.
      env.schedule(0, this::notifyState);
    }
    Leader leader = running.leader();
    if (leader != null && announcedTerm == 0 && applier.appliedIndex() >= leader.firstIndex()) {
      announcedTerm = running.term();
      state.onLeading(announcedTerm);
    }
    if (!Objects.equals(leader(), announcedLeader)
        || !seats().equals(announcedSeats)
        || epoch() != announcedEpoch) {
      announcedEpoch = epoch();
      announcedLeader = leader();
      announcedSeats = seats();
      state.onGroupChanged();
    }
  }
}
