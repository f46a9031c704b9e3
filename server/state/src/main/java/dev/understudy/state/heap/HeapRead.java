package dev.understudy.state.heap;

import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.service.Dropped;
import dev.understudy.service.OutdatedClasses;
import dev.understudy.state.PartitionState.Answer;
import org.jspecify.annotations.Nullable;

/** A read changes nothing, so it can fail alone. */
final class HeapRead extends HeapJob {
  private static final byte[] NOTHING = {};

  private final byte[] command;
  private final Answer answer;
  private final int mark;
  private final long queuedNanos;
  private byte @Nullable [] result;

  HeapRead(HeapCalls calls, Pass pass, byte[] command, Answer answer) {
    super(calls, pass);
    this.command = command;
    this.answer = answer;
    mark = calls.track.mark();
    queuedNanos = calls.shared.host.env().nanos();
  }

  @Override
  protected void body() {
    String bar = calls.track.barOn(command, queuedNanos);
    if (bar != null) {
      result = Dropped.result(call() + " " + bar);
    } else {
      result = calls.track.isJammedSince(mark) ? null : pass.read(command);
    }
  }

  @Override
  protected byte[] readCommand() {
    return command;
  }

  @Override
  String call() {
    return Pass.methodOf(calls.shared.host.service(), command);
  }

  @Override
  public void finish() {
    Throwable failure = failure();
    if (isCurrent() && failure instanceof OutdatedClasses) {
      // A state that is loaded anew, from a checkpoint or a copy, gets the new classes.
      calls.onUnreadable(String.valueOf(failure.getMessage()), 0);
      answer.accept(Status.OVERLOADED, NOTHING);
    } else if (isCurrent() && failure != null) {
      calls.shared.warn(name() + " was dropped: it " + describe(failure));
      answer.accept(Status.OK, Dropped.result(call() + " " + causeOf(failure)));
    } else if (isCurrent() && result != null) {
      answer.accept(Status.OK, result);
    } else {
      answer.accept(Status.OVERLOADED, NOTHING);
    }
  }
}
