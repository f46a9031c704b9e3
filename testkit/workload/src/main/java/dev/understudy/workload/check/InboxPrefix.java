package dev.understudy.workload.check;

import dev.understudy.workload.check.InboxCall.Op;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The inbox after some of its calls, in five numbers: messages are read and dropped in order. */
final class InboxPrefix extends Prefix<InboxPrefix> {
  /** So many later appends refill a full inbox, whenever a delete made room in it. */
  private static final int APPENDS_TO_REFILL = 20;

  private final InboxFacts facts;

  private final Guide guide;

  /** Shared between prefixes, so it is replaced and never changed. */
  private BitSet guessed = new BitSet(0);

  /** Whether another order of the same calls could have led to another state. */
  private boolean ambiguous;

  private int newest;
  private int readUpTo;
  private int droppedUpTo;
  private int held;
  private int unread;
  private long writesHash;
  private int work;

  /** Whether some open call can no longer fit. Seeing that early saves most of the search. */
  private boolean doomed;

  /** What decides which orders are tried first. */
  enum Guide {
    /**
     * The order of the answers, with deletes that hardly anything can see placed at once, as reads
     * are. Each would otherwise double the states to keep. It can miss an order, so a dead end
     * proves nothing.
     */
    HASTE,
    ANSWERS,
    /**
     * Only orders in which each answered write keeps to its {@link Turns turn}. They are few
     * however many calls are open, and a dead end proves nothing.
     */
    TURNS
  }

  /** The empty inbox. */
  InboxPrefix(InboxFacts facts, Guide guide) {
    super(
        new Placed(
            new Timeline(
                facts.answered.stream().mapToLong(call -> call.start).toArray(),
                facts.answered.stream().mapToLong(call -> call.end).toArray())));
    this.facts = facts;
    this.guide = guide;
    placeReads();
  }

  private InboxPrefix(InboxPrefix shorter, InboxCall write, long writeEnd) {
    super(new Placed(shorter.placed));
    facts = shorter.facts;
    guide = shorter.guide;
    guessed = shorter.guessed;
    ambiguous = shorter.ambiguous;
    newest = shorter.newest;
    readUpTo = shorter.readUpTo;
    droppedUpTo = shorter.droppedUpTo;
    held = shorter.held;
    unread = shorter.unread;
    writesHash = shorter.writesHash;
    haste =
        shorter.haste
            + (guide == Guide.TURNS
                ? Math.max(0, turnOf(write) - 2L * newest)
                : ((double) writeEnd - shorter.deadline()) / (writeEnd == Timeline.OPEN ? 1e9 : 1));
    switch (write.op) {
      case APPEND -> append();
      case DELETE -> delete(write);
      default -> markRead(write);
    }
    placeReads();
    fingerprint = scramble(scramble(scramble(writesHash + newest) + readUpTo) + droppedUpTo);
  }

  @Override
  long deadline() {
    return Math.min(placed.deadline(), facts.latest[newest + 1]);
  }

  /** The call that this prefix could not get past. */
  InboxCall mostUrgent() {
    return placed.deadline() == deadline()
        ? facts.answered.get(placed.mostUrgent())
        : facts.appends[newest + 1];
  }

  @Override
  List<Option<InboxPrefix>> options() {
    long deadline = deadline();
    List<Option<InboxPrefix>> options = new ArrayList<>();
    if (newest + 1 < facts.appends.length && facts.earliest[newest + 1] <= deadline) {
      options.add(option(facts.appends[newest + 1], facts.latest[newest + 1]));
    }
    for (int i = placed.next(0, deadline); i >= 0; i = placed.next(i + 1, deadline)) {
      InboxCall call = facts.answered.get(i);
      if (mayWrite(call) && (guide != Guide.TURNS || newest >= call.turnFromId) && fits(call)) {
        options.add(option(call, call.end));
      }
    }
    for (int i = guessed.nextClearBit(0);
        i < facts.unanswered.size() && facts.unanswered.get(i).start <= deadline;
        i = guessed.nextClearBit(i + 1)) {
      InboxCall call = facts.unanswered.get(i);
      if (call.op == Op.DELETE
          ? holds(call.argument)
          : Math.min(call.argument, newest) > readUpTo) {
        options.add(option(call, call.end));
      }
    }
    return options;
  }

  @Override
  int work() {
    return 20 + work;
  }

  /** True at a moment when no call is open, if the calls so far commute. */
  @Override
  boolean isInevitable() {
    long deadline = deadline();
    int next = placed.next(0, Timeline.OPEN);
    long nextStart =
        Math.min(
            next < 0 ? Timeline.OPEN : facts.answered.get(next).start,
            newest + 1 < facts.appends.length ? facts.earliest[newest + 1] : Timeline.OPEN);
    return !ambiguous
        && (next < 0 || next >= placed.limit())
        && placed.lastEnd() < nextStart
        && (newest == 0 || facts.latest[newest] < nextStart)
        && (facts.unanswered.isEmpty() || facts.unanswered.get(0).start > deadline)
        && (newest <= facts.keep || facts.deletable.length == 0);
  }

  private Option<InboxPrefix> option(InboxCall write, long end) {
    return new Option<>(
        write.start,
        guide == Guide.TURNS ? turnOf(write) : end,
        () -> {
          InboxPrefix longer = new InboxPrefix(this, write, end);
          return longer.doomed ? null : longer;
        });
  }

  /** Odd for the next append, and even between two. */
  private long turnOf(InboxCall write) {
    return write.op == Op.APPEND ? 2L * newest + 1 : 2 * write.turnFromId;
  }

  private void append() {
    if (held == facts.keep) {
      do {
        droppedUpTo++;
      } while (isDeleted(droppedUpTo));
      forget(droppedUpTo);
    }
    newest++;
    held++;
    unread++;
  }

  private void delete(InboxCall call) {
    forget((int) call.argument);
    place(call, true);
  }

  private void markRead(InboxCall call) {
    unread = unreadAfter(call);
    readUpTo = (int) Math.max(readUpTo, Math.min(call.argument, newest));
    // A mark that reaches past the newest message would do more if it were placed later.
    place(call, call.argument > newest || !call.answered());
  }

  private void forget(int id) {
    held--;
    unread -= id > readUpTo ? 1 : 0;
  }

  private void place(InboxCall call, boolean distinguishes) {
    writesHash += distinguishes ? scramble(call.source) : 0;
    if (call.answered()) {
      placed.add(call.number);
      ambiguous |=
          call.op == Op.MARK_READ
              && call.argument > facts.surelyAppended(call.start)
              && facts.possiblyAppended(call.end) > facts.surelyAppended(call.start);
    } else {
      guessed = (BitSet) guessed.clone();
      guessed.set(call.number);
    }
  }

  private void placeReads() {
    for (int i = placed.next(0, deadline()); i >= 0; i = placed.next(i + 1, deadline())) {
      InboxCall call = facts.answered.get(i);
      work++;
      if (!mayWrite(call) && fits(call)) {
        placed.add(i);
      } else if (guide == Guide.HASTE && isUnseenDelete(call)) {
        delete(call);
      } else if (isMissed(call)) {
        doomed = true;
        return;
      }
    }
  }

  private boolean isUnseenDelete(InboxCall call) {
    return call.mayHaveDeleted()
        && call.argument <= readUpTo
        && holds(call.argument)
        && call.shownBy.stream().allMatch(list -> placed.has(list.number))
        && facts.possiblyAppended(call.end) + APPENDS_TO_REFILL < facts.appends.length;
  }

  private boolean isMissed(InboxCall call) {
    if (newest > call.lastFittingId || hasLostItsTurn(call)) {
      return true;
    }
    if (call.op != Op.DELETE && call.result > 0 && call.result > call.lastFittingId - readUpTo) {
      return true;
    }
    if (call.messages() > 0 && call.id(call.messages() - 1) <= droppedUpTo) {
      return true;
    }
    for (int i = call.messages() - 1; i >= 0 && call.id(i) <= newest; i--) {
      long id = call.id(i);
      if ((id <= readUpTo && !call.wasRead(i)) || isDeleted((int) id)) {
        return true;
      }
    }
    return call.mayHaveDeleted() && call.argument <= droppedUpTo;
  }

  /** A read has none: after a failover it runs again, behind the writes that followed it. */
  private boolean hasLostItsTurn(InboxCall call) {
    return guide == Guide.TURNS
        && newest >= call.turnUntilId
        && (call.op == Op.DELETE || call.op == Op.MARK_READ);
  }

  /** False for a call that changes nothing, here or at any later point. */
  private boolean mayWrite(InboxCall call) {
    return call.op == Op.DELETE
        ? call.result == 1
        : call.op == Op.MARK_READ
            && call.argument > readUpTo
            && (newest > readUpTo || facts.possiblyAppended(call.end) > readUpTo);
  }

  private boolean fits(InboxCall call) {
    return switch (call.op) {
      case UNREAD -> call.result == unread;
      case MARK_READ -> call.result <= unread && call.result == unreadAfter(call);
      case DELETE -> holds(call.argument) == (call.result == 1);
      default -> lists(call);
    };
  }

  private int unreadAfter(InboxCall mark) {
    int from = Math.max(readUpTo, droppedUpTo);
    if (mark.argument <= from || mark.argument >= newest) {
      return mark.argument <= from ? unread : 0;
    }
    int upTo = (int) mark.argument;
    int marked = upTo - from;
    for (int i = facts.deletableAbove(from);
        i < facts.deletable.length && facts.deletable[i] <= upTo;
        i++) {
      marked -= isDeleted(facts.deletable[i]) ? 1 : 0;
    }
    return unread - marked;
  }

  /** Bodies need no look here, since an id has the same body in every order. */
  private boolean lists(InboxCall list) {
    if (list.messages() != Math.min(list.argument, held)
        || (list.messages() > 0 && list.id(0) > newest)) {
      return false;
    }
    int id = newest;
    for (int i = 0; i < list.messages(); i++, id--) {
      while (isDeleted(id)) {
        id--;
      }
      if (list.id(i) != id || list.wasRead(i) != (id <= readUpTo)) {
        return false;
      }
    }
    return true;
  }

  private boolean holds(long id) {
    return id > droppedUpTo && id <= newest && !isDeleted((int) id);
  }

  private boolean isDeleted(int id) {
    for (InboxCall delete = facts.firstDeleter(id); delete != null; delete = delete.nextDeleter) {
      if (delete.answered() ? placed.has(delete.number) : guessed.get(delete.number)) {
        return true;
      }
    }
    return false;
  }
}
