package dev.understudy.node.mail;

import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.NodeIds;
import dev.understudy.state.machine.ListParcels;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.mail.Stamp;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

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

  /** How many messages the outbox has for the target. */
  long messages;

  /** What those take. */
  long backlogBytes;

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
  private record Held(Parcel parcel, long index) {}

  private record Unloaded(Stamp stamp, int bytes) {}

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
  void add(Parcel parcel, long index) {
    newest = parcel.stamp();
    isBehind |=
        heldBytes >= MOST_HELD_BYTES
            || !office.hasRoom()
            || (isStalled() && office.isHalfFull())
            || office.env.rarely("a parcel is read back from the store");
    if (!isBehind) {
      hold(parcel, index);
    }
  }

  private boolean isStalled() {
    return state == State.SEARCHING || refusedNanos != 0 || waits > 0;
  }

  private void hold(Parcel parcel, long index) {
    held.add(new Held(parcel, index));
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
              backlogBytes,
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
    if (isLoading) {
      return;
    } else if (!sender.primaryTerm.canRun() || !office.hasRoom()) {
      await(State.PAUSED);
      return;
    }
    isLoading = true;
    office.countHeld(BATCH_BYTES);
    sender.primaryTerm.read(new ListParcels(target, taken, BATCH_BYTES), this::onLoaded);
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
        .forEach(parcel -> hold(parcel, 0));
    isBehind =
        found.hasMore() || newest.isAfter(held.isEmpty() ? taken : held.getLast().parcel.stamp());
    advance();
  }

  void onReceipt(MailMessage.Receipt receipt) {
    office.onHeard(node);
    Stamp before = taken;
    while (!held.isEmpty() && !held.element().parcel.stamp().isAfter(receipt.through())) {
      Parcel parcel = held.remove().parcel;
      count(-PostOffice.weightOf(parcel));
      onTaken(parcel.stamp(), parcel.value().length, receipt);
    }
    while (!unloaded.isEmpty() && !unloaded.element().stamp.isAfter(receipt.through())) {
      Unloaded parcel = unloaded.remove();
      onTaken(parcel.stamp, parcel.bytes, receipt);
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

  private void onTaken(Stamp parcel, int bytes, MailMessage.Receipt receipt) {
    taken = parcel;
    waits = 0;
    refusedNanos = 0;
    pausedUntilNanos = 0;
    takenOfOldest = 0;
    sender.onTaken(target, parcel, bytes, receipt.targetIndex());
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
          .map(Held::parcel)
          .forEach(parcel -> unloaded.add(new Unloaded(parcel.stamp(), parcel.value().length)));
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
    letGo();
  }
}
