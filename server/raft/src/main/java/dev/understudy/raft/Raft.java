package dev.understudy.raft;

import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Switchboard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One manager's part in the Raft group. It owns the environment's disk. */
public interface Raft {
  /** What {@link #propose} returns when it has not taken the command. */
  long REFUSED = 0;

  /** Lets {@link #transferLeadership} choose the voter. */
  int ANY = -1;

  /** See {@link #zoneOf}. */
  int UNKNOWN_ZONE = -1;

  /** Recovers from the disk and joins the group, accepting {@code RAFT} connections. */
  static Raft start(
      Environment env, Switchboard switchboard, RaftOptions options, Replicated state) {
    return RaftNode.start(env, switchboard, options, Limits.forEnvironment(env), state);
  }

  /**
   * Appends a command of any size. A turn's commands share one sync.
   *
   * @return the index at which it is applied, with the current {@link #term}, unless this manager
   *     is deposed first; or {@link #REFUSED} if it does not lead, is handing over, or already has
   *     64 MB uncommitted
   */
  long propose(byte[] command);

  /** True from {@link Replicated#onLeading} until leadership is lost. It is not a lease. */
  boolean isLeader();

  long term();

  /** The commands in this log that have not been applied, and may never be. */
  List<byte[]> unapplied();

  /** How long a write to this manager's log takes at present. */
  long syncNanos();

  /** On the leader, whether entries have waited for seconds, and none has committed. */
  boolean isUnableToCommit();

  /** The manager believed to lead, which may be this one. */
  @Nullable Seat leader();

  /** Whether it leads, or has a leader and has applied all that it has heard to be committed. */
  boolean isUpToDate();

  /**
   * Whether a supervisor may go on to the next manager: this one has its vote and the log, or has
   * its seat in a group that cannot go on until more are started.
   */
  boolean isReady();

  /**
   * Whether it is blank, and a cluster will be created once the absent managers have started. It
   * looks the same if its disk has been emptied and they are down.
   */
  boolean awaitsFounders();

  /** The cluster's id, or 0 until this manager has joined one. */
  long cluster();

  /** The committed membership, in order of id. */
  List<Seat> seats();

  /** The zone that a manager last named, or {@link #UNKNOWN_ZONE} if this one has not heard it. */
  int zoneOf(Seat seat);

  /** 0, or the first term of the group since it was last rebuilt. */
  long epoch();

  /** Whether this manager, and all that it hears, have had no leader for two seconds. */
  boolean isLeaderless();

  /** What keeps the group from electing a leader, if this manager can tell. */
  @Nullable ElectionWait waiting();

  /** Why {@link #writeOff} would refuse, or nothing. Ask the leader, or any while they wait. */
  String objectionToWritingOff(int id);

  /**
   * Declares a manager's disk gone for good, unless there is an objection. No election waits for it
   * any more. If it does come back, it drops its log and joins as a learner. Safe to repeat.
   */
  void writeOff(int id);

  /** Leaves a cluster that holds nothing, if it is in one, and creates none during this run. */
  void abandon();

  /**
   * Drops the log, and starts a new group whose first command is given. Managers of lower epochs
   * drop their logs when they hear of it.
   *
   * @param epoch above every term of the earlier groups
   * @param learners the other managers, which are promoted when they have caught up
   */
  void refound(long cluster, long epoch, List<Seat> learners, byte[] command);

  /** On the leader, whether a majority has answered one of its last few heartbeats. */
  boolean hearsMajority();

  /** On the leader, whether that manager has answered lately. */
  boolean isReachable(int id);

  /** The feature level of that manager's build, or 0 unless this one is connected to it. */
  int buildLevel(Address manager);

  /**
   * Starts adding a manager, as a learner that is promoted when it has caught up. Safe to repeat.
   *
   * @return empty if the change is under way or done (watch {@link #seats}), or else why not: see
   *     {@link #isPassing}
   */
  String add(int id, Address address);

  /**
   * Starts removing a manager, unless that would leave no live majority. Safe to repeat. A leader
   * asked to remove itself hands over instead, and its successor must be asked.
   *
   * @return as for {@link #add}
   */
  String remove(int id);

  /** Whether an objection to a change ends by itself, so that asking again will do. */
  static boolean isPassing(String objection) {
    return objection.equals(MembershipChanges.BUSY)
        || objection.equals(MembershipChanges.HANDING_OVER);
  }

  /**
   * Starts handing leadership to a voter, or to {@link #ANY}. It ends in {@link
   * Replicated#onDeposed}, or is given up within a second.
   *
   * @return whether there is such a voter to hand over to
   */
  boolean transferLeadership(int id);

  /** Has the leader told of it by {@link Replicated#onOffer}, even if it cannot be dialled. */
  void offerToLead(long weight);
}
