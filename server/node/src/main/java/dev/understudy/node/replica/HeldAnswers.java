package dev.understudy.node.replica;

import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.service.Dropped;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.heap.HeapCalls;
import dev.understudy.state.heap.Note;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Logs a heap service's digests, and holds each answer back until the digest that vouches for it
 * has committed. So every later primary is held to all that a caller has seen, and a write that no
 * digest covers has been seen by nobody.
 *
 * <p>A read of a state that has been sampled is answered at once. Any other is logged and answered
 * like a write, since it may show what the results of the writes before it did not. If that can be
 * afforded a sample goes before it, since a read that differs may only have looked at the clock.
 */
final class HeldAnswers {
  private static final byte[] NOTHING = {};

  private final Primary primary;
  private final Replica replica;
  private final ArrayDeque<Held> unstated = new ArrayDeque<>(0);
  private final ArrayDeque<Stated> uncommitted = new ArrayDeque<>(0);

  /** The entry that takes a sample whose digest is not yet logged, or 0. */
  private long openSampleIndex;

  /** The last sample whose digest is logged, and the entry that holds that digest. */
  private long statedSampleIndex;

  private long statedAtIndex;

  /** The last of the reads in a row that follow a sample for their sake, or 0. */
  private long sampledThroughIndex;

  private record Held(Answer caller, Status status, byte[] result) {}

  private record Stated(Held answer, long checkIndex) {}

  HeldAnswers(Primary primary) {
    this.primary = primary;
    replica = primary.replica;
  }

  Answer forWrite(Answer caller) {
    return (status, result) -> {
      if (status == Status.UNCERTAIN || replica.primary() != primary) {
        refuse(caller);
        return;
      }
      if (unstated.isEmpty()) {
        replica.node.parts.env().atEndOfTurn(this::advance);
      }
      unstated.add(new Held(caller, status, result));
    };
  }

  /** The read runs once before it is logged, so that one that fails reaches no other replica. */
  Answer forRead(HeapCalls calls, byte[] command, Answer caller) {
    return (status, result) -> {
      if (status != Status.OK || Dropped.is(result) || isSampled(calls)) {
        caller.accept(status, result);
      } else if (!primary.isServing()) {
        caller.accept(Status.NOT_PRIMARY, NOTHING);
      } else if (!primary.canTakeWrites()) {
        caller.accept(Status.OVERLOADED, NOTHING);
      } else {
        Answer again =
            (outcome, found) ->
                caller.accept(outcome == Status.OK ? outcome : Status.NOT_PRIMARY, found);
        sampleForRead(calls);
        long askIndex = primary.writes.log(new Note.Ask(command));
        sampledThroughIndex = sampledThroughIndex == askIndex - 1 ? askIndex : 0;
        calls.await(askIndex, forWrite(again));
      }
    };
  }

  /** The check that lets the read's answer go states this sample too, if no earlier one has. */
  private void sampleForRead(HeapCalls calls) {
    if (sampledThroughIndex != primary.writes.lastIndex() && calls.takeSampleForRead()) {
      sampledThroughIndex = primary.writes.log(new Note.Check(0, NOTHING, true, List.of()));
      openSampleIndex = openSampleIndex == 0 ? sampledThroughIndex : openSampleIndex;
    }
  }

  private boolean isSampled(HeapCalls calls) {
    return calls.changedIndex() < statedSampleIndex && statedAtIndex <= replica.commitIndex();
  }

  private void advance() {
    if (primary.attester.advance()) {
      replica.node.watch(primary);
    }
  }

  /** Logs the digests that are new, and a sample if one is due. Returns whether more may follow. */
  boolean state(HeapCalls calls) {
    // Until then an earlier entry may yet show that this replica differs.
    if (!calls.hasRunThrough(primary.firstIndex())) {
      return true;
    }
    boolean samples = openSampleIndex == 0 && calls.isSampleDue();
    Note.Check check = calls.takeCheck(samples);
    long checkIndex = check == null ? primary.writes.lastIndex() : primary.writes.log(check);
    if (samples) {
      openSampleIndex = checkIndex;
    } else if (openSampleIndex != 0 && calls.finishedIndex() >= openSampleIndex) {
      statedSampleIndex = openSampleIndex;
      statedAtIndex = checkIndex;
      openSampleIndex = 0;
    }
    while (!unstated.isEmpty()) {
      uncommitted.add(new Stated(unstated.remove(), checkIndex));
    }
    onCommitted();
    return openSampleIndex != 0 || calls.owesCheck();
  }

  void onCommitted() {
    while (!uncommitted.isEmpty() && uncommitted.element().checkIndex <= replica.commitIndex()) {
      Held held = uncommitted.remove().answer;
      held.caller.accept(held.status, held.result);
    }
  }

  /** The state has stopped, and may give other results when it runs those entries again. */
  void refuseUnstated() {
    while (!unstated.isEmpty()) {
      refuse(unstated.remove().caller);
    }
  }

  void abandon() {
    while (!uncommitted.isEmpty()) {
      refuse(uncommitted.remove().answer.caller);
    }
    refuseUnstated();
    if (replica.state.rerun() instanceof HeapCalls calls) {
      calls.refuseAwaited();
    }
  }

  private static void refuse(Answer caller) {
    caller.accept(Status.UNCERTAIN, NOTHING);
  }
}
