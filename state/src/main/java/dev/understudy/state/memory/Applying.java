package dev.understudy.state.memory;

import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.PartitionState.Answers;
import dev.understudy.state.engine.WorkQueue;
import org.jspecify.annotations.Nullable;

/** Consecutive entries of one run on their way through a partition's contents. */
final class Applying implements WorkQueue.Task {
  private static final byte[] NOTHING = {};

  final Contents contents;
  final Entries run;
  final int count;
  private final MemoryState state;
  private final long firstIndex;

  /** Null if nobody waits or watches, as on a backup. Then the loop has nothing left to do. */
  private @Nullable Outcome @Nullable [] outcomes;

  private static final class Outcome {
    final @Nullable Answer answer;
    Status status = Status.UNCERTAIN;
    byte[] result = NOTHING;

    Outcome(@Nullable Answer answer) {
      this.answer = answer;
    }
  }

  Applying(
      MemoryState state,
      Contents contents,
      Entries run,
      long firstIndex,
      long lastIndex,
      Answers answers) {
    this.state = state;
    this.contents = contents;
    this.run = run;
    this.firstIndex = firstIndex;
    count = (int) (lastIndex - firstIndex + 1);
    boolean watched = state.isWatched();
    for (int i = 0; i < count; i++) {
      Answer answer = answers.of(firstIndex + i);
      if (answer != null || watched) {
        outcomes = outcomes == null ? new Outcome[count] : outcomes;
        outcomes[i] = new Outcome(answer);
      }
    }
  }

  /** A decoder that stands before the first entry. */
  Decoder entries() {
    return run.at(firstIndex);
  }

  @Override
  public void run() {
    Decoder in = entries();
    for (int i = 0; i < count; i++) {
      apply(Entry.view(in));
    }
  }

  /** Applies the next of its entries. */
  void apply(Entry entry) {
    byte[] result = contents.machine.apply(entry);
    Outcome outcome = outcomes == null ? null : outcomes[(int) (entry.index() - firstIndex)];
    if (outcome != null) {
      outcome.result = result;
      outcome.status = contents.machine.status();
    }
  }

  @Override
  public void finish() {
    if (outcomes == null) {
      return;
    }
    Decoder in = state.isWatched() ? entries() : null;
    for (Outcome outcome : outcomes) {
      if (outcome != null) {
        if (in != null) {
          state.onApplied(Entry.view(in), outcome.status, outcome.result);
        }
        if (outcome.answer != null) {
          outcome.answer.accept(outcome.status, outcome.result);
        }
      }
    }
  }

  @Override
  public int weightBytes() {
    return 64 + run.bytes().length / run.count() * count;
  }
}
