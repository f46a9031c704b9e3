package dev.understudy.raft;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Keeps a restarted manager from voting or acknowledging until others have vouched for its disk.
 *
 * <p>It is enough to hear from all the other voters, or from a majority that does not count this
 * one. A dead minority must not stop the group for ever, so after a wait it settles for a majority
 * that does, or for the leader. A rollback then goes unseen only if none of those heard of what was
 * lost.
 */
final class RollbackCheck {
  private static final long WAIT_NANOS = 3_000_000_000L;

  private final Replica replica;
  private final long recoveredDisk;
  private final long recoveredSequence;
  private final long deadlineNanos;
  private final Map<Integer, Envelope.Sender> witnesses = new TreeMap<>();
  private boolean leaderAnswered;
  private boolean passed;

  RollbackCheck(Replica replica, Recovery.Result recovered) {
    this.replica = replica;
    this.recoveredDisk = recovered.promises().disk();
    this.recoveredSequence = recovered.sequence();
    this.deadlineNanos = replica.env.nanos() + WAIT_NANOS;
    this.passed = recovered.newDisk();
  }

  /** A contradiction counts whenever it comes, also from a witness that was away at first. */
  void onStanding(Envelope.Sender from, RaftMessage.Standing standing) {
    DiskMark mark = standing.yourMark();
    if (mark != null
        && mark.disk() == recoveredDisk
        && replica.disk() == recoveredDisk
        && mark.boot() != replica.boot
        && mark.sequence() > recoveredSequence) {
      replica.env.reached("raft: rolled-back disk found");
      replica.giveUpSeat(
          "its disk holds %d changes, but manager %d saw %d"
              .formatted(recoveredSequence, from.id(), mark.sequence()));
      passed = true;
    } else if (!passed) {
      witnesses.put(from.id(), from);
      leaderAnswered |= standing.leading();
    }
  }

  boolean hasPassed() {
    passed = passed || hasHeardEnough();
    return passed;
  }

  private boolean hasHeardEnough() {
    Membership membership = replica.log.membership();
    boolean waited = replica.env.nanos() >= deadlineNanos;
    if (membership.seats().isEmpty()) {
      return waited || witnesses.size() >= replica.peers().size();
    }
    Predicate<Seat> answeredOrSelf = seat -> answered(seat) || seat.id() == replica.id();
    return membership.voters().stream().allMatch(answeredOrSelf)
        || membership.isMajority(this::answered)
        || (waited && (leaderAnswered || membership.isMajority(answeredOrSelf)));
  }

  /** A witness whose disk is newer than our membership has still been listening since. */
  private boolean answered(Seat seat) {
    Envelope.Sender witness = witnesses.get(seat.id());
    return witness != null && witness.mark().sequence() > 0;
  }
}
