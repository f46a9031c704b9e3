package dev.understudy.node.replica;

import dev.understudy.env.Environment;
import dev.understudy.env.Slots;
import dev.understudy.node.replica.admission.Admission;
import dev.understudy.node.replica.protocol.Follower;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.node.replica.protocol.ReadRight;
import dev.understudy.protocol.CallMessage.ReadRequest;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.state.PartitionState;
import dev.understudy.state.Stop;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A primary's reads. One is let through only if no successor can have answered a write before it
 * came: every required follower has either a lease running now, or has answered since (L2).
 */
final class Reads {
  static final long PATIENCE_NANOS = 3_000_000_000L;

  /** Sooner than a client sends a read again. */
  private static final long SLOW_NANOS = 100_000_000L;

  private final LedPartition led;
  private final Primary primary;
  private final Slots<Taken>.Queue waiting;

  /** Those that the state has, oldest first, unless they have had to wait for the disk. */
  private final Slots<Taken>.Queue running;

  Reads(LedPartition led) {
    this.led = led;
    primary = led.primary;
    waiting = led.node.takenReads.new Queue();
    running = led.node.takenReads.new Queue();
  }

  void listParts(List<Object> found) {
    Collections.addAll(found, this, waiting, running);
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** When the read came that is served next. There must be one. */
  long nextTakenNanos() {
    return waiting.oldest().takenNanos;
  }

  boolean hasLightCaller() {
    return waiting.anyMatch(read -> read.caller.isLight());
  }

  void take(Caller caller, ReadRequest request) {
    int weight = Admission.weightOf(request.command());
    if (Admission.meetsBacklog(caller, led.state, led.node.parts.clock().turnNanos())
        || !led.allowance.tryTake(weight)) {
      led.node.countRefusal();
      caller.refuseForNow(request.tag());
      return;
    }
    Environment env = led.node.parts.env();
    Taken read = new Taken(caller, request, weight, env.nanos(), led.readPoint());
    if (joinsSlowTwin(read) || (waiting.isEmpty() && tryServe(read, read.takenNanos))) {
      return;
    }
    waiting.add(read);
    for (Follower follower : primary.followers) {
      if (follower.isRequired() && !follower.link.holdsLease(read.takenNanos, env.wallMillis())) {
        follower.link.requestRound();
      }
    }
  }

  /**
   * A read that is slow gets sent again. If it runs out of time, so would each copy in its turn.
   */
  private boolean joinsSlowTwin(Taken read) {
    Taken oldest = running.isEmpty() ? null : running.oldest();
    if (oldest == null
        || read.takenNanos - oldest.takenNanos < SLOW_NANOS
        || !Arrays.equals(oldest.request.command(), read.request.command())) {
      return false;
    }
    read.nextTwin = oldest.nextTwin;
    oldest.nextTwin = read;
    return true;
  }

  /** Lets through the waiting reads that have become safe. */
  void serve() {
    while (!waiting.isEmpty() && tryServe(waiting.oldest(), led.node.parts.env().nanos())) {
      waiting.removeOldest();
    }
  }

  private boolean tryServe(Taken read, long nowNanos) {
    if (!led.canRead(read.point)) {
      return false;
    }
    ReadRight.Ground ground = primary.readRight.groundFor(read.takenNanos, nowNanos);
    if (ground == ReadRight.Ground.NONE) {
      return false;
    }
    boolean leased = ground == ReadRight.Ground.LEASES;
    led.node.parts.observer().onRead(led.number, primary.term, led.state.appliedIndex(), leased);
    running.add(read);
    read.servedNanos = nowNanos;
    read.showsTheQueue = led.writes.isEmpty();
    led.writes.onRead();
    led.state.read(read.request.command(), read);
    return true;
  }

  /**
   * Refuses reads that have waited too long, so that a stuck partition frees its room. One whose
   * heartbeat is moving up a queue stays, as a repeat would begin at the end of that.
   */
  void expire(long nowNanos) {
    while (!waiting.isEmpty()
        && nowNanos - waiting.oldest().takenNanos > PATIENCE_NANOS
        && !primary.followers.stillCarry(waiting.oldest().takenNanos)) {
      Taken read = waiting.removeOldest();
      led.allowance.giveBack(read.weight);
      read.caller.refuseForNow(read.request.tag());
    }
  }

  /** A state that has stopped keeps its reads until it goes on, and clients do not repeat them. */
  void refuseIfStopped() {
    Stop stop = led.impasse();
    while (stop != null && !running.isEmpty()) {
      Taken read = running.oldest();
      read.showsTheQueue = false;
      read.accept(Status.INVALID, led.refusalFor(stop));
      read.wasRefused = true;
    }
  }

  void abandon() {
    while (!waiting.isEmpty()) {
      Taken read = waiting.removeOldest();
      led.allowance.giveBack(read.weight);
      read.caller.redirect(read.request.tag(), led.number, Status.NOT_PRIMARY);
    }
  }

  final class Taken implements PartitionState.Answer {
    private final Caller caller;
    private final ReadRequest request;
    private final int weight;
    private final long takenNanos;
    private final long point;
    private @Nullable Taken nextTwin;
    private boolean wasParked;

    /** The state still has it, and may yet answer. */
    private boolean wasRefused;

    private long servedNanos;

    /** One that follows a write waits for its commit, which takes as long whoever leads. */
    private boolean showsTheQueue;

    Taken(Caller caller, ReadRequest request, int weight, long takenNanos, long point) {
      this.caller = caller;
      this.request = request;
      this.weight = weight;
      this.takenNanos = takenNanos;
      this.point = point;
    }

    @Override
    public void onTimed(long runningNanos, long diskNanos, long endedNanos) {
      if (!wasRefused) {
        caller.onTimed(runningNanos, diskNanos, endedNanos);
      }
    }

    @Override
    public long deadlineNanos() {
      return Admission.deadlineAtWorker(caller, led.node.parts.clock().turnNanos());
    }

    @Override
    public void onParked() {
      leaveRunning();
      wasParked = true;
    }

    private void leaveRunning() {
      if (!wasParked && !wasRefused) {
        running.remove(this);
      }
    }

    @Override
    public void accept(Status status, byte[] result) {
      if (wasRefused) {
        return;
      }
      leaveRunning();
      if (showsTheQueue) {
        led.node.host.work.waits.add(led.node.parts.clock().turnNanos() - servedNanos);
      }
      answer(status, result);
      boolean dropped = nextTwin != null && status == Status.OK && DroppedResults.is(result);
      for (Taken twin = nextTwin, next; twin != null; twin = next) {
        next = twin.nextTwin;
        twin.nextTwin = null;
        if (dropped) {
          twin.answer(status, result);
        } else if (primary.replica.primary() != primary) {
          twin.answer(Status.NOT_PRIMARY, result);
        } else {
          // The result is too old for a read that came later.
          waiting.add(twin);
          led.watch();
          led.node.parts.env().atEndOfTurn(Reads.this::serve);
        }
      }
    }

    private void answer(Status status, byte[] result) {
      led.allowance.giveBack(weight);
      if (status == Status.NOT_PRIMARY) {
        caller.redirect(request.tag(), led.number, status);
      } else {
        led.node.counters.reads++;
        led.node.countIfRefused(status);
        caller.answer(request.tag(), status, result);
      }
    }
  }
}
