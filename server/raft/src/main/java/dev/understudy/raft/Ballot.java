package dev.understudy.raft;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The votes of one trial or election. It is won with sure voters who are a majority of all voters,
 * or with everyone. In the second case the winner's log is the best that is left, whichever disks
 * were restored. Learners are among everyone, since a restored log may not know that they vote.
 */
final class Ballot {
  private final Map<Integer, Cast> votes = new TreeMap<>();

  /** Null if this is a trial. */
  private final @Nullable Ballot trial;

  private record Cast(Envelope.Sender from, boolean waived) {}

  private Ballot(@Nullable Ballot trial) {
    this.trial = trial;
  }

  static Ballot forTrial() {
    return new Ballot(null);
  }

  /** For the election that this trial leads to. */
  Ballot forElection() {
    return new Ballot(this);
  }

  /** See {@link RaftMessage.Vote#waived}. */
  void add(Envelope.Sender from, boolean waived) {
    votes.put(from.id(), new Cast(from, waived));
  }

  boolean isWon(Membership membership, List<Long> writtenOff) {
    return isWonBySure(membership) || isUnanimous(membership, writtenOff);
  }

  boolean isWonBySure(Membership membership) {
    return membership.isMajority(seat -> hasVoted(seat, true));
  }

  /**
   * The disks for which a new one has answered, if the ballot is won only by hearing everyone. They
   * may still be about, with terms and entries that the winner will contradict.
   */
  List<Long> passedOver(Membership membership) {
    if (isWonBySure(membership)) {
      return List.of();
    }
    return membership.seats().stream()
        .filter(seat -> seat.disk() != 0 && votes.containsKey(seat.id()))
        .filter(seat -> Objects.requireNonNull(votes.get(seat.id())).from.disk() != seat.disk())
        .map(Seat::disk)
        .toList();
  }

  /** The runs that have voted, if that is everyone. Together they can open the term. */
  List<Envelope.Sender> electors(Membership membership, List<Long> writtenOff) {
    return isUnanimous(membership, writtenOff)
        ? votes.values().stream().map(Cast::from).toList()
        : List.of();
  }

  private boolean isUnanimous(Membership membership, List<Long> writtenOff) {
    return membership.isMajority(seat -> hasVoted(seat, false))
        && membership.everyone(writtenOff).stream().allMatch(this::hasBeenHeard);
  }

  /**
   * Its run must be older than every vote. Otherwise it could have helped another voter to a later
   * term, after that one's vote, and have forgotten.
   */
  private boolean hasBeenHeard(Seat seat) {
    Cast cast = votes.get(seat.id());
    Cast earlier = trial == null ? cast : trial.votes.get(seat.id());
    return cast != null && earlier != null && earlier.from.mark().boot() == cast.from.mark().boot();
  }

  private boolean hasVoted(Seat seat, boolean mustBeSure) {
    Cast cast = votes.get(seat.id());
    return cast != null
        && !cast.waived
        && cast.from.disk() == seat.disk()
        && (cast.from.countsFor(seat) || !mustBeSure);
  }
}
