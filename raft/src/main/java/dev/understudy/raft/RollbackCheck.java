package dev.understudy.raft;

import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps a restarted manager from voting or acknowledging until others have vouched for its disk.
 *
 * <p>It is enough to hear from all the other voters, or from a majority that hold a mark of it. A
 * dead minority must not stop the group for ever, so some time after the first answer it goes on
 * without the absent. It counts no majority then, since its own membership may be long out of date.
 * In any case it works only with managers that have answered, so a rollback goes unseen only if
 * none of those heard of what was lost.
 */
final class RollbackCheck {
  private static final long WAIT_NANOS = 3_000_000_000L;
  private static final int MAX_WITNESSES = 1000;

  private final Replica replica;
  private final long recoveredDisk;
  private final long recoveredSequence;
  private final boolean newDisk;

  /** Who has answered, and whether it held a mark. */
  private final Map<Integer, Boolean> witnesses = new TreeMap<>();

  private long deadlineNanos = Long.MAX_VALUE;
  private boolean passed;

  RollbackCheck(Replica replica, Recovery.Result recovered) {
    this.replica = replica;
    this.recoveredDisk = recovered.promises().disk();
    this.recoveredSequence = recovered.sequence();
    this.newDisk = recovered.newDisk();
  }

  /** A contradiction counts whenever it comes, also from a witness that was away at first. */
  void onStanding(Envelope.Sender from, RaftMessage.Standing standing) {
    if (hasNothingToHide()) {
      return;
    }
    DiskMark mark = standing.yourMark();
    if (mark != null && mark.boot() != replica.boot && mark.sequence() > recoveredSequence) {
      replica.env.reached("raft: rolled-back disk found");
      replica.giveUpSeat(
          "its disk holds %d changes, but manager %d saw %d"
              .formatted(recoveredSequence, from.id(), mark.sequence()));
    } else if (witnesses.size() < MAX_WITNESSES) {
      witnesses.put(from.id(), mark != null);
      deadlineNanos = Math.min(deadlineNanos, replica.env.nanos() + WAIT_NANOS);
    }
  }

  boolean hasPassed() {
    passed = passed || hasNothingToHide() || hasHeardEnough();
    return passed;
  }

  boolean hasAnswerFrom(int id) {
    return hasNothingToHide() || witnesses.containsKey(id);
  }

  /** No promise was made under a disk id that dates from this run. */
  private boolean hasNothingToHide() {
    return newDisk || replica.disk() != recoveredDisk;
  }

  private boolean hasHeardEnough() {
    Membership membership = replica.log.membership();
    if (replica.env.nanos() >= deadlineNanos) {
      return true;
    } else if (membership.seats().isEmpty()) {
      return witnesses.size() >= replica.peers().size();
    }
    return membership.isMajority(seat -> witnesses.getOrDefault(seat.id(), false))
        || membership.voters().stream()
            .allMatch(seat -> seat.id() == replica.id() || witnesses.containsKey(seat.id()));
  }
}
