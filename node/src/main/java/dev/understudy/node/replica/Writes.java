package dev.understudy.node.replica;

import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.CallMessage.WriteRequest;
import dev.understudy.state.PartitionState;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The writes that a primary has taken and not yet answered. */
final class Writes {
  /** A partition that has been stuck for longer takes no more, since it could not let them go. */
  private static final long STUCK_NANOS = 2_000_000_000L;

  private final Primary primary;
  private final Replica replica;
  private final ArrayDeque<Taken> unlogged = new ArrayDeque<>(0);
  private final ArrayDeque<Taken> logged = new ArrayDeque<>(0);

  Writes(Primary primary) {
    this.primary = primary;
    this.replica = primary.replica;
  }

  void take(Caller caller, WriteRequest request) {
    long now = replica.node.parts.clock().turnNanos();
    int weight = Admission.weightOf(request.write().command());
    Taken oldest = logged.isEmpty() ? unlogged.peek() : logged.peek();
    if ((oldest != null && now - oldest.takenNanos > STUCK_NANOS)
        || !primary.canTakeWrites()
        || !primary.share.tryTake(weight)) {
      replica.node.refused++;
      caller.refuseForNow(request.tag());
      return;
    }
    Taken taken = new Taken(caller, request, weight, now);
    if (primary.isLeading()) {
      append(taken);
    } else {
      unlogged.add(taken);
    }
  }

  /** Logs the writes that came while the term was starting. */
  void onLeading() {
    for (Taken taken = unlogged.poll(); taken != null; taken = unlogged.poll()) {
      append(taken);
    }
  }

  private void append(Taken taken) {
    taken.index = replica.log.lastIndex() + 1;
    logged.add(taken);
    primary.append(taken.request.write());
  }

  /** When the oldest logged write was taken, or 0 if there is none. */
  long oldestNanos() {
    Taken oldest = logged.peek();
    return oldest == null ? 0 : oldest.takenNanos;
  }

  PartitionState.@Nullable Answer answerFor(long index) {
    Taken oldest = logged.peek();
    return oldest != null && oldest.index == index ? logged.poll() : null;
  }

  /** Sends everyone elsewhere. The next primary may still commit a write that was logged. */
  void abandon() {
    logged.forEach(taken -> taken.redirect(Status.UNCERTAIN));
    unlogged.forEach(taken -> taken.redirect(Status.NOT_PRIMARY));
    logged.clear();
    unlogged.clear();
  }

  private final class Taken implements PartitionState.Answer {
    private final Caller caller;
    private final WriteRequest request;
    private final int weight;
    private final long takenNanos;
    private long index;

    Taken(Caller caller, WriteRequest request, int weight, long takenNanos) {
      this.caller = caller;
      this.request = request;
      this.weight = weight;
      this.takenNanos = takenNanos;
    }

    @Override
    public void accept(Status status, byte[] result) {
      primary.share.giveBack(weight);
      replica.node.writes++;
      caller.answer(request.tag(), status, result);
    }

    void redirect(Status status) {
      primary.share.giveBack(weight);
      caller.redirect(request.tag(), replica.partition, status);
    }
  }
}
