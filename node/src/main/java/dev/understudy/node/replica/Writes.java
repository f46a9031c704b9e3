package dev.understudy.node.replica;

import dev.understudy.node.link.NodeClock;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.CallMessage.WriteRequest;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.PartitionState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The writes that a primary has taken and not yet answered. */
final class Writes {
  /**
   * A partition that has been stuck for longer takes no more, since it could not let them go. A
   * patience is the suspicion time, and grows where syncs are slow.
   */
  private static final int STUCK_PATIENCES = 3;

  private final Primary primary;
  private final Replica replica;
  private long lastLoggedMillis;

  // One linked queue, whose logged writes come before those that are not yet.
  private @Nullable Taken oldest;
  private @Nullable Taken firstUnlogged;
  private @Nullable Taken newest;

  Writes(Primary primary) {
    this.primary = primary;
    this.replica = primary.replica;
  }

  void take(Caller caller, WriteRequest request) {
    long now = replica.node.parts.clock().turnNanos();
    int weight = Admission.weightOf(request.write().command());
    if ((oldest != null
            && now - oldest.takenNanos > STUCK_PATIENCES * replica.node.links.patienceNanos())
        || !primary.canTakeWrites()
        || !primary.share.tryTake(weight)) {
      replica.node.refused++;
      caller.refuseForNow(request.tag());
      return;
    }
    Taken taken = new Taken(caller, request, weight, now);
    if (newest == null) {
      oldest = taken;
    } else {
      newest.next = taken;
    }
    newest = taken;
    if (firstUnlogged == null) {
      firstUnlogged = taken;
      replica.node.parts.env().atEndOfTurn(this::logWaiting);
    }
  }

  /** Logs the writes that came while the term was starting. */
  void onLeading() {
    lastLoggedMillis = replica.node.parts.clock().turnNanos() / 1_000_000;
    logWaiting();
  }

  /** A turn's writes share a run, so that every later step visits the partition once for all. */
  private void logWaiting() {
    NodeClock clock = replica.node.parts.clock();
    Encoder out = replica.node.scratch();
    while (firstUnlogged != null && primary.isLeading()) {
      long nowMillis = clock.turnNanos() / 1_000_000;
      long wallMillis = clock.wallMillis();
      long first = replica.log.lastIndex() + 1;
      long next = first;
      out.clear();
      Taken taken = firstUnlogged;
      for (; taken != null && out.length() < Entries.FULL_BYTES; taken = taken.next) {
        Write write = taken.numbered(next);
        new Entry(primary.term, next++, wallMillis, nowMillis - lastLoggedMillis, write)
            .encode(out);
        lastLoggedMillis = nowMillis;
      }
      firstUnlogged = taken;
      primary.append(new Entries(primary.term, first, (int) (next - first), out.toBytes()));
    }
  }

  /** When the oldest logged write was taken, or 0 if there is none. */
  long oldestNanos() {
    return oldest == null || oldest.index == 0 ? 0 : oldest.takenNanos;
  }

  PartitionState.@Nullable Answer answerFor(long index) {
    return oldest != null && oldest.index == index ? remove(oldest) : null;
  }

  /** Sends everyone elsewhere. The next primary may still commit a write that was logged. */
  void abandon() {
    firstUnlogged = null;
    while (oldest != null) {
      Taken taken = remove(oldest);
      taken.redirect(taken.index == 0 ? Status.NOT_PRIMARY : Status.UNCERTAIN);
    }
  }

  private Taken remove(Taken first) {
    oldest = first.next;
    // A promoted link would keep all later ones alive through the next young collection.
    first.next = null;
    if (oldest == null) {
      newest = null;
    }
    return first;
  }

  private final class Taken implements PartitionState.Answer {
    private final Caller caller;
    private final long tag;
    private final int weight;
    private final long takenNanos;
    private @Nullable Write write;
    private @Nullable Taken next;

    /** 0 until it is logged. */
    private long index;

    Taken(Caller caller, WriteRequest request, int weight, long takenNanos) {
      this.caller = caller;
      this.tag = request.tag();
      this.write = request.write();
      this.weight = weight;
      this.takenNanos = takenNanos;
    }

    /** Gives up the write, whose bytes the log holds from now on. */
    Write numbered(long newIndex) {
      Write given = Objects.requireNonNull(write);
      write = null;
      index = newIndex;
      return given;
    }

    @Override
    public void accept(Status status, byte[] result) {
      primary.share.giveBack(weight);
      replica.node.writes++;
      caller.answer(tag, status, result);
    }

    void redirect(Status status) {
      primary.share.giveBack(weight);
      caller.redirect(tag, replica.partition, status);
    }
  }
}
