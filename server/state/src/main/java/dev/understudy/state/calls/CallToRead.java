package dev.understudy.state.calls;

import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Effect;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.ids.Mode;
import dev.understudy.state.machine.PartitionMachine;
import org.jspecify.annotations.Nullable;

/** A read, whose answer waits until all that it could see is committed. */
final class CallToRead extends CallJob {
  private static final byte[] NOTHING = {};

  private final Answer answer;
  private final int mark = calls.track.mark();
  private final long wallMillis = calls.shared.host.events().wallMillis();
  private final long queuedNanos = calls.shared.host.env().nanos();
  private Status status = Status.NOT_PRIMARY;
  private byte[] result = NOTHING;
  long sawIndex;

  /** A partition of a stream may have applied nothing since the start, which would have told it. */
  private Mode foundMode = Mode.OPEN;

  CallToRead(StoreCalls calls, Runner by, Request request, Answer answer) {
    super(calls, by, request, answer.deadlineNanos());
    this.answer = answer;
  }

  @Override
  @Nullable Effect screen(PartitionMachine machine) {
    by.readMillis = wallMillis;
    foundMode = request.handler() == null ? Mode.OPEN : machine.mode();
    String bar = request.handler() != null ? null : calls.track.barOn(request.bytes(), queuedNanos);
    if (bar != null) {
      return by.dropped(request, bar);
    }
    return calls.track.isJammedSince(mark) ? Runner.NO_ROOM : super.screen(machine);
  }

  @Override
  void onOutcome(Effect effect) {
    status = effect.status();
    result = effect.result();
    sawIndex = request.handler() instanceof ListDueHandler ? 0 : by.lastPendingIndex();
    by.open(result.length);
  }

  @Override
  void onSucceeded(RowCall ended) {
    if (request.handler() == null) {
      sawIndex = ended.seenIndex();
    }
  }

  @Override
  void deliver() {
    tellTimes(answer);
    if (foundMode != Mode.OPEN) {
      calls.setMode(foundMode);
    }
    if (sawIndex <= calls.appliedIndex() || by.isAbandoned()) {
      send();
    } else {
      calls.hold(this);
    }
  }

  @Override
  void onParked() {
    answer.onParked();
  }

  @Override
  void onNoRoomToFetch() {
    answer.onNoRoomToFetch();
  }

  /** What let it through still holds, since a later state has all that an earlier one had. */
  @Override
  boolean tryQueueAgain() {
    by = calls.runner();
    calls.shared.queue.add(this);
    return true;
  }

  @Override
  void onAbandoned() {
    answer.accept(Status.NOT_PRIMARY, NOTHING);
  }

  void send() {
    by.close(result.length);
    if (calls.isClosed() || sawIndex > (by.isAbandoned() ? 0 : calls.appliedIndex())) {
      // By now another primary's entry may have been applied at that index.
      answer.accept(Status.NOT_PRIMARY, NOTHING);
    } else {
      answer.accept(status, result);
    }
  }
}
