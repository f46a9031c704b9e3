package dev.understudy.manager.decide;

import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.manager.state.Outcomes;
import dev.understudy.manager.work.Agenda;
import dev.understudy.raft.Raft;
import java.util.function.IntConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Commits one batch at a time, decided on the committed configurations. Whatever arrives while a
 * batch is being committed goes into the next, so batching needs no timer and every change is a
 * compare-and-set.
 */
final class Batches {
  private static final long MARKS_PERIOD_NANOS = 250_000_000L;

  /** Nothing waits for marks, so they may hold a decision up for one part in this many. */
  private static final int COMMITS_PER_MARKS = 16;

  /** An image that is younger than the last marks passes, so slow commits get more of the time. */
  private static final long OLDEST_MARKS_NANOS = 2_000_000_000L;

  private static final int LEAST_COMMITS_PER_MARKS = 4;

  private static final long SLOW_COMMIT_NANOS = 100_000_000L;
  private static final int GATHERINGS_PER_COMMIT = 8;

  /** Answers from before it are still fresh after it. */
  private static final long LONGEST_GATHERING_NANOS = 100_000_000L;

  private static final long REFUSED_PAUSE_NANOS = 20_000_000L;

  /** How long the last commit took. */
  long commitNanos;

  private final ClusterState state;
  private final Agenda agenda;
  private final Fleet fleet;
  private final PartitionHolds holds;
  private final ToLongFunction<byte[]> log;
  private final Source source;
  private final FailoverTally tally;
  private @Nullable Round inFlight;
  private long inFlightIndex;
  private long inFlightSinceNanos;
  private long marksStoredNanos;
  private boolean marksDue;
  private Gathering gathering = Gathering.NOT_BEGUN;

  /** The short wait before a slow commit, for what would otherwise need the next one. */
  private enum Gathering {
    NOT_BEGUN,
    UNDER_WAY,
    OVER
  }

  /** Where decisions come from. */
  interface Source {
    void fill(Round round);

    /** A batch will be filled in a moment. */
    void prepare();

    /** Whether the last batch has left something over. */
    boolean hasMore();
  }

  Batches(PartitionFacts facts, PartitionHolds holds, ToLongFunction<byte[]> log, Source source) {
    this.holds = holds;
    this.log = log;
    this.source = source;
    state = facts.state;
    agenda = facts.agenda;
    fleet = facts.fleet;
    tally = new FailoverTally(agenda);
    marksStoredNanos = agenda.now();
    agenda.onWork(this::decide);
    agenda.every(MARKS_PERIOD_NANOS, this::storeMarks);
  }

  void forEachUncommitted(IntConsumer action) {
    if (inFlight != null) {
      inFlight.forEachPartition(action);
    }
  }

  /** A command of this leadership has been applied. */
  void onApplied(long index) {
    Round round = inFlight;
    if (round == null || index != inFlightIndex) {
      return;
    }
    commitNanos = agenda.now() - inFlightSinceNanos;
    if (agenda.isRushed()) {
      // The nodes are told when this turn ends, which the next batch would put off.
      agenda.after(0, () -> finish(round));
    } else {
      finish(round);
    }
  }

  private void finish(Round round) {
    inFlight = null;
    round.afterCommit.forEach(Runnable::run);
    agenda.wake();
  }

  private void storeMarks() {
    long longest = Math.max(OLDEST_MARKS_NANOS, LEAST_COMMITS_PER_MARKS * commitNanos);
    if (agenda.now() - marksStoredNanos >= Math.min(COMMITS_PER_MARKS * commitNanos, longest)) {
      marksDue = true;
      agenda.wake();
    }
  }

  private void decide() {
    if (inFlight != null || gathering == Gathering.UNDER_WAY) {
      return;
    } else if (gathering == Gathering.NOT_BEGUN && commitNanos >= SLOW_COMMIT_NANOS) {
      gather();
      return;
    }
    gathering = Gathering.NOT_BEGUN;
    Round round = new Round(state);
    source.fill(round);
    commit(round);
  }

  /** Lets a verdict share its commit with the appointments that wait for signs of life. */
  private void gather() {
    gathering = Gathering.UNDER_WAY;
    source.prepare();
    agenda.after(
        Math.min(commitNanos / GATHERINGS_PER_COMMIT, LONGEST_GATHERING_NANOS),
        () -> {
          gathering = Gathering.OVER;
          agenda.wake();
        });
  }

  private void commit(Round round) {
    Outcomes batch = round.batch;
    round.drafts.values().removeIf(draft -> !draft.isChanged());
    for (Draft draft : round.drafts.values()) {
      holds.guardSuccession(draft, round);
      batch.configs.add(draft.checkedConfig());
      if (!draft.notes().isEmpty()) {
        batch.notes.add(draft.notes());
      }
    }
    batch.configs.addAll(round.shared());
    tally.note(round);
    batch.events.addAll(agenda.takeEvents());
    fleet.drainInto(batch, marksDue);
    marksDue = false;
    if (batch.isEmpty() && !round.mustCommit) {
      round.afterCommit.forEach(Runnable::run);
      if (source.hasMore()) {
        agenda.after(0, agenda::wake);
      }
    } else {
      // One change can open the way for the next, such as a drop after a handover.
      round.afterCommit.add(() -> round.followUp(agenda));
      inFlight = round;
      inFlightSinceNanos = agenda.now();
      marksStoredNanos = inFlightSinceNanos;
      append(batch.encode());
    }
  }

  private void append(byte[] command) {
    inFlightIndex = log.applyAsLong(command);
    if (inFlightIndex == Raft.REFUSED) {
      agenda.after(REFUSED_PAUSE_NANOS, () -> append(command));
    }
  }
}
