package dev.understudy.node.replica;

import dev.understudy.node.replica.admission.Admission;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.CallMessage.WriteRequest;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Place;
import dev.understudy.protocol.Write;
import dev.understudy.service.erasure.Fences;
import dev.understudy.state.PartitionState;
import dev.understudy.state.machine.SystemCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A caller's write and its retries, from when the partition takes it until it is answered. */
final class TakenWrite extends RunningEntry implements PartitionState.Answer {
  /** What makes a request a retry of another. */
  record RetryId(long client, long sequence, long issuedMillis, @Nullable Place place) {
    static RetryId of(Write write) {
      return new RetryId(write.client(), write.sequence(), write.issuedMillis(), write.place());
    }
  }

  final Caller caller;
  private final long tag;
  private final int weight;
  final boolean isRestoreStep;
  int method;
  int expectedBytes;
  boolean spare;
  private @Nullable Write write;
  @Nullable RetryId id;
  private @Nullable List<TakenWrite> retries;

  /** Since when it has been among the open ones, without a break. */
  long openNanos;

  /** 0 until it is numbered. */
  long index;

  /** Null unless it has run. */
  byte @Nullable [] result;

  Status status = Status.OK;

  /** 0 unless its answer has to wait. */
  private long heldUntilMillis;

  TakenWrite(Writes writes, Caller caller, WriteRequest request, int weight, long takenNanos) {
    super(writes);
    this.caller = caller;
    this.tag = request.tag();
    this.write = request.write();
    isRestoreStep = SystemCommand.isIn(write);
    this.weight = weight;
    openNanos = takenNanos;
  }

  @Override
  public void onTimed(long runningNanos, long diskNanos, long endedNanos) {
    caller.onTimed(runningNanos, diskNanos, endedNanos);
  }

  @Override
  public long deadlineNanos() {
    return Admission.deadlineAtWorker(caller, writes.led.node.parts.clock().turnNanos());
  }

  @Override
  public void holdAnswerUntil(long wallMillis) {
    heldUntilMillis = wallMillis;
  }

  @Override
  public PartitionState.Completed onParked(long givenUp) {
    writes.park(this);
    return this;
  }

  @Override
  public @Nullable Entry renumber(Write again) {
    return writes.renumber(this, again);
  }

  void addRetry(TakenWrite retry) {
    retry.write = null;
    if (retries == null) {
      retries = new ArrayList<>(1);
    }
    retries.add(retry);
  }

  /** Gives up the write, whose bytes its entry holds from now on. */
  Write numbered(long newIndex) {
    Write given = Objects.requireNonNull(write);
    write = null;
    index = newIndex;
    return given;
  }

  @Override
  public void accept(Entry completed) {
    if (completed.write() != null) {
      settle(completed, index);
      writes.onRan(completed);
    } else {
      writes.awaitingCarrier.put(index, this);
      writes.onCompleted(completed);
    }
  }

  void settle(Entry own, long answerIndex) {
    if (own.index() != index) {
      throw new IllegalStateException("write " + index + " got the outcome of " + own.index());
    }
    Effect effect = Objects.requireNonNull(own.effect());
    status = effect.status();
    result = effect.result();
    index = answerIndex;
  }

  @Override
  public void accept(Status outcome, byte[] body) {
    LedPartition led = writes.led;
    led.allowance.giveBack(weight);
    led.node.largeResults.onEnded(expectedBytes, spare);
    if (outcome == Status.OK) {
      led.node.largeResults.sizes.onResult(method, body.length);
    }
    led.node.counters.writes++;
    led.node.countIfRefused(outcome);
    led.node.counters.writesUnderThreeCopies += led.primary.memberCount < 3 ? 1 : 0;
    long waitMillis =
        heldUntilMillis == 0 ? 0 : heldUntilMillis - led.node.parts.clock().wallMillis();
    // The time may have stepped back.
    waitMillis = Math.min(waitMillis, Fences.ANSWER_MILLIS);
    if (waitMillis <= 0 || caller.tryAskToHold(tag, (int) waitMillis)) {
      caller.answer(tag, outcome, body);
    } else {
      // It is committed, so the answer holds whoever leads by then.
      long waitNanos = waitMillis * 1_000_000;
      led.node.parts.env().schedule(waitNanos, () -> caller.answer(tag, outcome, body));
    }
    if (retries != null) {
      for (TakenWrite retry : retries) {
        retry.heldUntilMillis = heldUntilMillis;
        retry.accept(outcome, body);
      }
    }
  }

  void redirect(Status reason) {
    LedPartition led = writes.led;
    led.allowance.giveBack(weight);
    led.node.largeResults.onEnded(expectedBytes, spare);
    caller.redirect(tag, led.number, reason);
    if (retries != null) {
      retries.forEach(retry -> retry.redirect(reason));
    }
  }
}
