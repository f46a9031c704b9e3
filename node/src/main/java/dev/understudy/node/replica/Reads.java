package dev.understudy.node.replica;

import dev.understudy.env.Environment;
import dev.understudy.protocol.CallMessage.ReadRequest;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.state.PartitionState;
import java.util.ArrayDeque;

/**
 * A primary's reads. One is let through only if no successor can have answered a write before it
 * came: every required follower has either a lease running now, or has answered since (L2).
 */
final class Reads {
  private static final long PATIENCE_NANOS = 3_000_000_000L;

  private final Primary primary;
  private final Replica replica;
  private final ArrayDeque<Taken> waiting = new ArrayDeque<>(0);

  Reads(Primary primary) {
    this.primary = primary;
    this.replica = primary.replica;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  void take(Caller caller, ReadRequest request) {
    int weight = Admission.weightOf(request.command());
    if (!primary.share.tryTake(weight)) {
      replica.node.refused++;
      caller.refuseForNow(request.tag());
      return;
    }
    Environment env = replica.node.parts.env();
    Taken read = new Taken(caller, request, weight, env.nanos(), replica.commitIndex());
    if (waiting.isEmpty() && tryServe(read, read.takenNanos)) {
      return;
    }
    waiting.add(read);
    for (Follower follower : primary.followers) {
      if (follower.isRequired() && !follower.link.holdsLease(read.takenNanos, env.wallMillis())) {
        follower.link.requestRound();
      }
    }
  }

  /** Lets through the waiting reads that have become safe. */
  void serve() {
    while (!waiting.isEmpty() && tryServe(waiting.element(), replica.node.parts.env().nanos())) {
      waiting.remove();
    }
  }

  private boolean tryServe(Taken read, long nowNanos) {
    PartitionState state = replica.state;
    if (!state.exists()
        || state.isBusy()
        || state.appliedIndex() < Math.max(read.commitIndex, primary.readableIndex())) {
      return false;
    }
    ReadRight.Ground ground = primary.readRight.groundFor(read.takenNanos, nowNanos);
    if (ground == ReadRight.Ground.NONE) {
      return false;
    }
    boolean leased = ground == ReadRight.Ground.LEASES;
    replica
        .node
        .parts
        .observer()
        .onRead(replica.partition, primary.term, state.appliedIndex(), leased);
    state.read(read.request.command(), read);
    return true;
  }

  /** Refuses reads that have waited too long, so that a stuck partition frees its share. */
  void expire(long nowNanos) {
    while (!waiting.isEmpty() && nowNanos - waiting.element().takenNanos > PATIENCE_NANOS) {
      Taken read = waiting.remove();
      primary.share.giveBack(read.weight);
      read.caller.refuseForNow(read.request.tag());
    }
  }

  void abandon() {
    for (Taken read = waiting.poll(); read != null; read = waiting.poll()) {
      primary.share.giveBack(read.weight);
      read.caller.redirect(read.request.tag(), replica.partition, Status.NOT_PRIMARY);
    }
  }

  private final class Taken implements PartitionState.Answer {
    private final Caller caller;
    private final ReadRequest request;
    private final int weight;
    private final long takenNanos;
    private final long commitIndex;

    Taken(Caller caller, ReadRequest request, int weight, long takenNanos, long commitIndex) {
      this.caller = caller;
      this.request = request;
      this.weight = weight;
      this.takenNanos = takenNanos;
      this.commitIndex = commitIndex;
    }

    @Override
    public void accept(Status status, byte[] result) {
      primary.share.giveBack(weight);
      if (status == Status.NOT_PRIMARY) {
        caller.redirect(request.tag(), replica.partition, status);
      } else {
        replica.node.reads++;
        caller.answer(request.tag(), status, result);
      }
    }
  }
}
