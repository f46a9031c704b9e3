package dev.understudy.node.mail;

import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.NodeIds;
import dev.understudy.state.machine.ListParcels;
import dev.understudy.state.mail.Backlog;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.mail.Stamp;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parcels from one partition to another that are not known to be taken. One batch is under way
 * at a time, and starts with the oldest, so nothing can overtake that.
 */
final class OutStream {
  private static final int BATCH_BYTES = 64 << 10;
  private static final int MOST_HELD_BYTES = 4 * BATCH_BYTES;
  private static final int MOST_UNLOADED = 16;

  /** A primary that answers probes and yet no batch gets it again after at most so many waits. */
  private static final int MOST_WAITS = 16;

  /** Each try of a refused batch is logged. */
  private static final long LONGEST_PAUSE_NANOS = 3_000_000_000L;

  /** Streams with larger backlogs go first, but cannot keep a parcel out for longer. */
  private static final long OVERDUE_NANOS = 10_000_000_000L;

  final int target;

  /** When it began to wait for a receipt, or to pause. */
  long sinceNanos;

  /** The partition whose search it has last joined. */
  int sought;

  /** Where the last batch went. */
  int node = NodeIds.NONE;

  private final MailSender sender;
  private final PostOffice office;

  /** The oldest parcels. While it is behind, the store has more. */
  private final ArrayDeque<Held> held = new ArrayDeque<>(2);

  /** The oldest of those that have made room, whose receipt may yet come. Nothing is held then. */
  private final ArrayDeque<Unloaded> unloaded = new ArrayDeque<>(0);

  /** Its parcels that are in bundles, in order. A reading of the store does not show them. */
  private final List<Bundles.Slice> bundled = new ArrayList<>(1);

  /** The first of those that the reading under way may miss. */
  private @Nullable Stamp missed;

  // What the outbox has for the target in rows of its own.
  private long messages;
  private long backlogBytes;

  private int bundledBytes;
  private int heldBytes;
  private boolean isBehind;
  private boolean isLoading;
  private State state = State.IDLE;
  private Stamp taken = Stamp.NONE;
  private Stamp newest = Stamp.NONE;
  private int waits;

  /** Since when the target has refused and taken nothing, or 0. */
  private long refusedNanos;

  private long pausedUntilNanos;
  private int takenOfOldest;

  /** It may be sent once that entry is committed. */
  private record Held(Parcel parcel, long index, Bundles.@Nullable Slice slice) {}

  private record Unloaded(Stamp stamp, int bytes, Bundles.@Nullable Slice slice) {}

  private enum State {
    IDLE,
    SENT,
    PAUSED,
    SEARCHING,
    CLOSED
  }

  OutStream(MailSender sender, int target, boolean isBehind) {
    this.sender = sender;
    this.target = target;
    this.isBehind = isBehind;
    office = sender.office;
  }

  /** An entry that is not yet committed has added a parcel. */
  void add(Parcel parcel, long index, Bundles.@Nullable Slice slice) {
    newest = parcel.stamp();
    if (slice != null) {
      bundled.add(slice);
      bundledBytes += slice.bytes;
      missed = missed == null ? slice.stamp : missed;
    }
    isBehind |=
        heldBytes >= MOST_HELD_BYTES
            || !office.hasRoom()
            || (isStalled() && office.isHalfFull())
            || office.env.rarely("a parcel is read back from the store");
    if (!isBehind) {
      hold(parcel, index, slice);
    }
  }

  void onUnbundled(Bundles.Slice slice) {
    bundled.remove(slice);
    bundledBytes -= slice.bytes;
    if (isBehind && !isEmpty()) {
      sender.advanceOnceCommitted(this);
    }
  }

  /** Takes the logged time of the change, or 0 if it was found in the store. */
  void setBacklog(@Nullable Backlog backlog, long wallMillis) {
    long newMessages = backlog == null ? 0 : backlog.messages();
    long newBytes = backlog == null ? 0 : backlog.bytes();
    office.waitingMessages += newMessages - messages;
    office.backlog.onChanged(
        target, backlogBytes, newBytes, backlog == null ? wallMillis : backlog.movedMillis());
    messages = newMessages;
    backlogBytes = newBytes;
  }

  boolean isEmpty() {
    return messages == 0 && bundled.isEmpty();
  }

  private boolean isStalled() {
    return state == State.SEARCHING || refusedNanos != 0 || waits > 0;
  }

  private void hold(Parcel parcel, long index, Bundles.@Nullable Slice slice) {
    held.add(new Held(parcel, index, slice));
    count(PostOffice.weightOf(parcel));
  }

  private void count(int bytes) {
    heldBytes += bytes;
    office.countHeld(bytes);
  }

  /** Sends or loads, if there is anything to send and nothing to wait for. */
  void advance() {
    if (state != State.IDLE) {
      return;
    } else if (held.isEmpty() && isBehind) {
      load();
      return;
    }
    List<Parcel> parcels = new ArrayList<>();
    int bytes = 0;
    long committed = sender.primaryTerm.commitIndex();
    for (Held each : held) {
      if (each.index > committed || bytes >= (refusedNanos == 0 ? BATCH_BYTES : 1)) {
        break;
      }
      parcels.add(each.parcel);
      bytes += each.parcel.value().length;
    }
    if (!parcels.isEmpty()) {
      boolean isOverdue = refusedNanos != 0 && office.env.nanos() - refusedNanos > OVERDUE_NANOS;
      send(
          new MailMessage.Batch(
              sender.primaryTerm.partition(),
              target,
              committed,
              parcels,
              backlogBytes + bundledBytes,
              sender.primaryTerm.machines(),
              isOverdue));
    }
  }

  private void send(MailMessage.Batch batch) {
    MessageRouter.Way way = office.searches.wayTo(target);
    if (way == null) {
      search();
    } else {
      way.send(batch);
      node = office.primaryOf(target);
      await(State.SENT);
    }
  }

  private void load() {
    if (isLoading || !sender.hasSurveyed()) {
      return;
    } else if (!sender.primaryTerm.canRun() || !office.hasRoom()) {
      await(State.PAUSED);
      return;
    }
    bundled.stream().filter(each -> each.stamp.isAfter(taken)).forEach(Bundles.Slice::wantRow);
    missed = firstBundled();
    isLoading = true;
    office.countHeld(BATCH_BYTES);
    sender.primaryTerm.read(new ListParcels(target, taken, BATCH_BYTES), this::onLoaded);
  }

  private @Nullable Stamp firstBundled() {
    return bundled.stream()
        .map(each -> each.stamp)
        .filter(stamp -> stamp.isAfter(taken))
        .findFirst()
        .orElse(null);
  }

  private void onLoaded(Status status, byte[] result) {
    isLoading = false;
    office.countHeld(-BATCH_BYTES);
    if (state == State.CLOSED) {
      return;
    } else if (status != Status.OK || !office.hasRoom()) {
      // Other streams may have loaded far more than they had reserved.
      await(State.PAUSED);
      return;
    }
    ListParcels.Found found = ListParcels.Found.CODEC.fromBytes(result);
    unloaded.clear();
    // A receipt may have come meanwhile.
    found.parcels().stream()
        .filter(parcel -> parcel.stamp().isAfter(taken))
        .filter(parcel -> missed == null || missed.isAfter(parcel.stamp()))
        .forEach(parcel -> hold(parcel, 0, null));
    isBehind =
        found.hasMore() || newest.isAfter(held.isEmpty() ? taken : held.getLast().parcel.stamp());
    Stamp awaited = firstBundled();
    if (held.isEmpty() && awaited != null && awaited.equals(missed)) {
      // Its bundle may have come during the reading. Opening that lets the stream go on.
      bundled.forEach(Bundles.Slice::wantRow);
    } else {
      advance();
    }
  }

  void onReceipt(MailMessage.Receipt receipt) {
    office.onHeard(node);
    Stamp before = taken;
    while (!held.isEmpty() && !held.element().parcel.stamp().isAfter(receipt.through())) {
      Held first = held.remove();
      count(-PostOffice.weightOf(first.parcel));
      onTaken(first.parcel.stamp(), first.parcel.value().length, first.slice, receipt);
    }
    while (!unloaded.isEmpty() && !unloaded.element().stamp.isAfter(receipt.through())) {
      Unloaded parcel = unloaded.remove();
      onTaken(parcel.stamp, parcel.bytes, parcel.slice, receipt);
    }
    if (receipt.outcome() == MailMessage.Outcome.TAKEN && taken.isAfter(before)) {
      goOn();
    } else if (state == State.SENT && receipt.outcome() == MailMessage.Outcome.REFUSED) {
      onRefused(taken.isAfter(before) ? 0 : receipt.messages());
    } else if (state == State.SENT && receipt.outcome() == MailMessage.Outcome.ELSEWHERE) {
      waits = 0;
      search();
    }
  }

  private void onTaken(
      Stamp parcel, int bytes, Bundles.@Nullable Slice slice, MailMessage.Receipt receipt) {
    taken = parcel;
    waits = 0;
    refusedNanos = 0;
    pausedUntilNanos = 0;
    takenOfOldest = 0;
    if (slice == null || !slice.tryNoteTaken(receipt.targetIndex())) {
      sender.onTaken(target, parcel, bytes, receipt.targetIndex());
    }
  }

  private void onRefused(int takenOfParcel) {
    long now = office.env.nanos();
    refusedNanos = refusedNanos == 0 || takenOfParcel > takenOfOldest ? now : refusedNanos;
    takenOfOldest = Math.max(takenOfOldest, takenOfParcel);
    pausedUntilNanos = now + Math.min((now - refusedNanos) / 2, LONGEST_PAUSE_NANOS);
    await(State.PAUSED);
    makeRoom();
  }

  /** Its wait or its pause has lasted long enough. */
  void onTimeOut() {
    if (state == State.SENT) {
      search();
    } else if (office.env.nanos() < pausedUntilNanos) {
      await(State.PAUSED);
    } else {
      goOn();
    }
  }

  private void search() {
    enter(State.SEARCHING);
    office.searches.add(this);
    makeRoom();
  }

  /** A target that takes nothing must not keep the memory that others need. */
  private void makeRoom() {
    if (office.isHalfFull()) {
      held.stream()
          .limit(MOST_UNLOADED)
          .forEach(
              each ->
                  unloaded.add(
                      new Unloaded(each.parcel.stamp(), each.parcel.value().length, each.slice)));
      letGo();
      isBehind = true;
    }
  }

  /** A primary that has been there all along is more likely to be slow than to lack the batch. */
  void onFound(boolean wasLost) {
    waits++;
    if (waits % (MOST_WAITS / 2) == 0) {
      // It may be cut off from the managers, and not know that it has been replaced.
      office.searches.askManagers(target);
    }
    if (wasLost || held.isEmpty() || Integer.bitCount(waits) == 1 || waits % MOST_WAITS == 0) {
      goOn();
    } else {
      await(State.SENT);
    }
  }

  void goOn() {
    enter(State.IDLE);
    advance();
  }

  private void await(State what) {
    enter(what);
    office.watch(this, what == State.PAUSED || !office.hasJustHeard(node));
  }

  private void enter(State next) {
    if (state == State.SEARCHING) {
      office.searches.remove(this);
    } else if (state != State.IDLE) {
      office.unwatch(this);
    }
    state = next;
  }

  private void letGo() {
    held.clear();
    count(-heldBytes);
  }

  void close() {
    enter(State.CLOSED);
    setBacklog(null, 0);
    letGo();
  }
}
