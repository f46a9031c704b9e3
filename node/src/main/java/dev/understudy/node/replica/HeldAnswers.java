package dev.understudy.node.replica;

import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.heap.HeapCalls;
import dev.understudy.state.heap.Note;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Logs a heap service's digests, and holds each answer back until the digest that vouches for it
 * has committed. So every later primary is held to all that a caller has seen, and a write that no
 * digest covers has been seen by nobody.
 *
 * <p>A write waits for the digest of its result. A read may use the system clock, so replicas could
 * not agree on its result: it waits for a sample of the state that it saw.
 */
final class HeldAnswers {
  private static final byte[] NOTHING = {};

  private final Primary primary;
  private final Replica replica;
  private final Environment env;
  private final ArrayDeque<Held> unstatedWrites = new ArrayDeque<>(0);
  private final ArrayDeque<Held> unsampledReads = new ArrayDeque<>(0);
  private final ArrayDeque<Held> uncommitted = new ArrayDeque<>(0);

  /** The entry that takes a sample whose digest is not yet logged, or 0. */
  private long openSampleIndex;

  /** The last sample whose digest is logged, and the entry that holds that digest. */
  private long statedSampleIndex;

  private long statedAtIndex;
  private boolean advanceDue;
  private @Nullable Timer sampleTimer;

  /**
   * An outcome that waits.
   *
   * @param index the last change that it saw, or once that is stated, the entry that must commit
   * @param refusal what its caller is told if it has to try again
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Held(long index, Answer caller, Status status, byte[] result, Status refusal) {
    Held until(long commitIndex) {
      return new Held(commitIndex, caller, status, result, refusal);
    }
  }

  HeldAnswers(Primary primary) {
    this.primary = primary;
    replica = primary.replica;
    env = replica.node.parts.env();
  }

  Answer forWrite(Answer caller) {
    return (status, result) -> {
      if (status == Status.UNCERTAIN) {
        caller.accept(status, result);
      } else {
        hold(unstatedWrites, new Held(0, caller, status, result, Status.UNCERTAIN));
      }
    };
  }

  Answer forRead(HeapCalls calls, Answer caller) {
    return (status, result) -> {
      long seenIndex = calls.changedIndex();
      if (status != Status.OK
          || (seenIndex < statedSampleIndex && statedAtIndex <= replica.commitIndex())) {
        caller.accept(status, result);
      } else {
        hold(unsampledReads, new Held(seenIndex, caller, status, result, Status.NOT_PRIMARY));
      }
    };
  }

  private void hold(ArrayDeque<Held> queue, Held held) {
    queue.add(held);
    if (!advanceDue) {
      advanceDue = true;
      env.atEndOfTurn(this::advanceNow);
    }
  }

  private void advanceNow() {
    advanceDue = false;
    if (replica.primary() != primary) {
      abandon();
    } else if (primary.attester.advance()) {
      replica.node.watch(primary);
    }
  }

  /** Logs the digests that are new, and a sample if one is due. Returns whether more may follow. */
  boolean state(HeapCalls calls) {
    // Until then an earlier entry may yet show that this replica differs.
    if (!calls.hasRunThrough(primary.firstIndex())) {
      return true;
    }
    long sampledIndex = statedSampleIndex;
    if (openSampleIndex != 0 && calls.finishedIndex() >= openSampleIndex) {
      sampledIndex = openSampleIndex;
      openSampleIndex = 0;
    }
    boolean samples = openSampleIndex == 0 && isSampleDue(calls, sampledIndex);
    Note.Check check = calls.takeCheck(samples);
    long checkIndex = check == null ? primary.writes.lastIndex() : primary.writes.log(check);
    if (samples) {
      openSampleIndex = checkIndex;
    }
    if (sampledIndex != statedSampleIndex) {
      statedSampleIndex = sampledIndex;
      statedAtIndex = checkIndex;
    }
    while (!unsampledReads.isEmpty() && unsampledReads.element().index < statedSampleIndex) {
      uncommitted.add(unsampledReads.remove().until(statedAtIndex));
    }
    while (!unstatedWrites.isEmpty()) {
      uncommitted.add(unstatedWrites.remove().until(checkIndex));
    }
    onCommitted();
    return openSampleIndex != 0 || !unsampledReads.isEmpty() || calls.owesCheck();
  }

  private boolean isSampleDue(HeapCalls calls, long sampledIndex) {
    boolean readWaits = !unsampledReads.isEmpty() && unsampledReads.getLast().index >= sampledIndex;
    long waitNanos = calls.nanosUntilSample(readWaits);
    if (readWaits && waitNanos > 0 && sampleTimer == null) {
      sampleTimer =
          env.schedule(
              waitNanos,
              () -> {
                sampleTimer = null;
                advanceNow();
              });
    }
    return waitNanos <= 0;
  }

  void onCommitted() {
    while (!uncommitted.isEmpty() && uncommitted.element().index <= replica.commitIndex()) {
      Held held = uncommitted.remove();
      held.caller.accept(held.status, held.result);
    }
  }

  /** The state has stopped, and may give other results when it runs those entries again. */
  void refuseUnstated() {
    refuse(unstatedWrites);
    refuse(unsampledReads);
  }

  void abandon() {
    refuseUnstated();
    refuse(uncommitted);
  }

  private static void refuse(ArrayDeque<Held> queue) {
    for (Held held = queue.poll(); held != null; held = queue.poll()) {
      held.caller.accept(held.refusal, NOTHING);
    }
  }
}
