package dev.understudy.raft;

import dev.understudy.env.Environment;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Who answers, for telling operators and supervisors what is awaited. No election rests on it. */
final class AnsweringManagers {
  private static final long FRESH_NANOS = 1_500_000_000L;

  /** Longer than an election takes, and than the others need to answer a manager that starts. */
  private static final long PATIENCE_NANOS = 2_000_000_000L;

  private final RaftReplica replica;
  private final Map<Integer, Answer> answers = new TreeMap<>();
  private long ledNanos;
  private boolean everLed;
  private @Nullable ElectionWait announced;

  private record Answer(Envelope.Sender from, RaftMessage.Standing standing, long atNanos) {}

  AnsweringManagers(RaftReplica replica) {
    this.replica = replica;
    this.ledNanos = replica.env.nanos();
  }

  void onStanding(Envelope.Sender from, RaftMessage.Standing standing) {
    if (replica.log.membership().seat(from.id()) != null) {
      answers.put(from.id(), new Answer(from, standing, replica.env.nanos()));
    }
    if (standing.led()) {
      ledNanos = replica.env.nanos();
    }
  }

  void tick() {
    if (replica.isLed()) {
      everLed = true;
      ledNanos = replica.env.nanos();
    }
    ElectionWait wait = waiting();
    if (wait != null && !wait.equals(announced)) {
      replica.env.reached("raft: the group waits");
      replica.env.log(Environment.Level.WARN, wait.explanation());
    }
    announced = wait;
  }

  /** Whether this manager, and all that it hears, have been without a leader for a while. */
  boolean isLeaderless() {
    return !replica.isLed() && replica.env.nanos() - ledNanos >= PATIENCE_NANOS;
  }

  /** Whether it has had no leader since it started, for lack of managers that do not answer. */
  boolean awaitsOthersToStart() {
    ElectionWait wait = everLed ? null : waiting();
    return wait != null && !wait.awaited().isEmpty();
  }

  /** Null while there is a leader, or an election could be won as far as this manager can tell. */
  @Nullable ElectionWait waiting() {
    Membership membership = replica.log.membership();
    if (isLeaderless() && replica.founding.areAllBlank()) {
      return new ElectionWait(ElectionWait.Kind.BLANK, List.of());
    } else if (!isLeaderless() || membership.seats().isEmpty()) {
      return null;
    }
    List<Integer> awaited =
        membership.everyone(replica.writtenOff()).stream()
            .filter(seat -> present(seat) == null)
            .map(Seat::id)
            .toList();
    Predicate<Seat> intact = seat -> holds(seat, from -> true);
    if (!membership.isMajority(intact.or(seat -> awaited.contains(seat.id())))) {
      return new ElectionWait(ElectionWait.Kind.DISKS, awaited);
    } else if (!membership.isMajority(intact)) {
      return new ElectionWait(ElectionWait.Kind.MAJORITY, awaited);
    }
    return awaited.isEmpty()
            || membership.isMajority(seat -> holds(seat, from -> from.countsFor(seat)))
        ? null
        : new ElectionWait(ElectionWait.Kind.EVIDENCE, awaited);
  }

  private boolean holds(Seat seat, Predicate<Envelope.Sender> test) {
    Envelope.Sender from = present(seat);
    return from != null && from.holds(seat) && test.test(from);
  }

  /** The manager of that number, if it answers and can write. */
  private Envelope.@Nullable Sender present(Seat seat) {
    if (seat.id() == replica.id()) {
      return replica.storage.isHealthy() ? replica.self() : null;
    }
    Answer answer = answers.get(seat.id());
    return answer != null
            && answer.standing.diskHealthy()
            && replica.env.nanos() - answer.atNanos < FRESH_NANOS
        ? answer.from
        : null;
  }
}
