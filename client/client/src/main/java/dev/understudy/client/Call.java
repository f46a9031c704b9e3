package dev.understudy.client;

import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Write;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One read or write, from its start until its outcome is known. */
final class Call {
  private static final int ATTEMPT_BITS = 8;

  /** Counts this client's calls. It is also the sequence of an id that the client chose. */
  final long serial;

  Lane lane;
  final byte[] command;
  final Callback callback;
  private final KeptResults kept;

  /** When its caller made it, which may be well before it reached the loop and started. */
  long madeNanos;

  /** The same, however often its time has begun anew. */
  final long firstMadeNanos;

  long startedNanos;

  /** After this it is not sent, and no node begins it. */
  long deadlineNanos;

  /** Null for a read of a whole partition. */
  @Nullable String key;

  int keyHash;

  /** Null for a read. */
  @Nullable RequestId id;

  /** Whether the caller gave the id, and so may have used it before, or use it again. */
  boolean explicit;

  Chain.@Nullable Member chained;

  /** Where the latest attempt awaits its answer, or null while the call waits to be sent. */
  @Nullable NodeConnection link;

  long sentNanos;
  int attempts;

  /** How many attempts are not known to have had no effect. */
  int doubts;

  int reissues;

  /** For how long its result must be kept from its caller. */
  int holdMillis;

  /** Whether its id has a later date than it first had. */
  boolean isRedated;

  @Nullable Call older;
  @Nullable Call newer;

  Call(
      long serial,
      Lane lane,
      byte[] command,
      Callback callback,
      KeptResults kept,
      long madeNanos,
      long startedNanos) {
    this.serial = serial;
    this.lane = lane;
    this.command = command;
    this.callback = callback;
    this.kept = kept;
    this.madeNanos = madeNanos;
    firstMadeNanos = madeNanos;
    this.startedNanos = startedNanos;
  }

  /** Names the latest attempt, so that the refusal of an earlier one causes no further attempt. */
  long tag() {
    return serial << ATTEMPT_BITS | (attempts & ((1 << ATTEMPT_BITS) - 1));
  }

  static long serialOf(long tag) {
    return tag >>> ATTEMPT_BITS;
  }

  void redate(long millis) {
    RequestId old = Objects.requireNonNull(id);
    id = new RequestId(old.client(), old.sequence(), millis);
    isRedated = true;
  }

  /** With a clock, it says when it was made. */
  CallMessage.Request request(
      boolean relay, long deadline, @Nullable ClusterClock clock, long now) {
    if (id == null) {
      return new CallMessage.ReadRequest(tag(), lane.partition, relay, deadline, command);
    }
    // A partition keeps its own floor for each client, so only its own open calls hold that down.
    long confirmedBelow = explicit ? 0 : kept.confirmedBelow(lane.partition, lane.oldest().serial);
    Write dated = new Write(id.client(), id.sequence(), id.issuedMillis(), confirmedBelow, command);
    Write write = clock == null ? dated : dated.madeAt(clock.millisAt(firstMadeNanos, now));
    return new CallMessage.WriteRequest(
        tag(),
        lane.partition,
        relay,
        deadline,
        chained == null ? write : write.at(chained.place()));
  }

  /** Must come before the callback, which may send a call that confirms this one. */
  void keepResultIfWanted(int bytes) {
    if (id != null && callback.wantsResultKept(bytes)) {
      callback.onResultKept(id, explicit ? () -> {} : kept.keep(lane.partition, serial, bytes));
    } else if (id != null && !explicit) {
      kept.onSpare(lane.partition, serial, bytes);
    }
  }

  /** The outcome if the client stops trying now. */
  Outcome outcomeWithoutAnswer() {
    boolean reads = id == null || (chained != null && chained.reads);
    return reads || doubts == 0 ? Outcome.REFUSED : Outcome.UNKNOWN;
  }
}
