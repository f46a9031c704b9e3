package dev.understudy.workload.check;

import dev.understudy.workload.check.InboxCall.Op;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Holds each answer against what had surely, and what had possibly, happened by its time. This
 * needs no search however many requests overlap, and names lost, doubled and stale results.
 */
final class InboxBounds {
  private final InboxFacts facts;
  private final Marks surelyRead;
  private final Marks possiblyRead;

  /** By id: the highest that can have been read while it was the newest. */
  private final int[] mostReadAt;

  /** The highest id that calls of markRead had reached by each time. */
  private static final class Marks {
    final long[] times;
    final long[] highest;

    Marks(List<InboxCall> marks, ToLongFunction<InboxCall> time, ToLongFunction<InboxCall> reach) {
      List<InboxCall> sorted = marks.stream().sorted(Comparator.comparingLong(time)).toList();
      times = sorted.stream().mapToLong(time).toArray();
      highest = new long[times.length + 1];
      for (int i = 0; i < times.length; i++) {
        highest[i + 1] =
            Math.max(
                highest[i], Math.min(sorted.get(i).argument, reach.applyAsLong(sorted.get(i))));
      }
    }

    int before(long time) {
      return (int) highest[InboxFacts.countBelow(times, 0, times.length, time)];
    }
  }

  InboxBounds(InboxFacts facts) {
    this.facts = facts;
    List<InboxCall> marks = new ArrayList<>(facts.answered);
    marks.addAll(facts.unanswered);
    marks.removeIf(call -> call.op != Op.MARK_READ);
    surelyRead = new Marks(marks, mark -> mark.end, mark -> facts.surelyAppended(mark.start));
    possiblyRead = new Marks(marks, mark -> mark.start, mark -> facts.possiblyAppended(mark.end));
    mostReadAt = mostReadAt(facts, marks);
  }

  void check() throws Contradiction {
    for (InboxCall call : facts.answered) {
      switch (call.op) {
        case LIST -> checkList(call);
        case DELETE -> checkDelete(call);
        default -> checkCount(call);
      }
    }
  }

  private void checkList(InboxCall list) throws Contradiction {
    if (list.messages() > Math.min(list.argument, facts.keep)) {
      throw new Contradiction(
          "P2 wrong answer: more messages than the limit, or than keep = " + facts.keep, list);
    }
    int surely = facts.surelyAppended(list.start);
    int possibly = facts.possiblyAppended(list.end);
    int above = possibly + 1;
    for (int i = 0; i < list.messages(); i++) {
      int id = (int) list.id(i);
      if (id >= above) {
        throw new Contradiction(
            "P2 wrong answer: message " + id + " is out of order, or shown before it was sent",
            list,
            facts.appends[id]);
      }
      checkMessage(list, i);
      checkAbsent(list, id, Math.min(surely, above - 1));
      above = id;
    }
    if (list.messages() > 0) {
      list.lastFittingId = lastIdWithAtMost(0, (int) list.id(0));
    }
    if (list.messages() < list.argument) {
      checkAbsent(list, Math.max(0, possibly - facts.keep), Math.min(surely, above - 1));
    }
  }

  private void checkMessage(InboxCall list, int position) throws Contradiction {
    int id = (int) list.id(position);
    if (list.body(position) != facts.appends[id].argument) {
      throw new Contradiction(
          "P1 lost write: message " + id + " has another body than was saved",
          list,
          facts.appends[id]);
    }
    for (InboxCall delete = facts.firstDeleter(id); delete != null; delete = delete.nextDeleter) {
      if (delete.end < list.start) {
        throw new Contradiction(
            "P1/P2 lost write or stale read: message " + id + " is back after its deletion",
            list,
            delete);
      }
      if (delete.start <= list.end) {
        delete.shownBy = delete.shownBy.isEmpty() ? new ArrayList<>() : delete.shownBy;
        delete.shownBy.add(list);
      }
    }
    if (list.wasRead(position)
        ? id > possiblyRead.before(list.end + 1)
        : id <= surelyRead.before(list.start)) {
      throw new Contradiction(
          list.wasRead(position)
              ? "P2 wrong answer: nothing marked message " + id + " as read"
              : "P1/P2 lost write or stale read: message " + id + " is unread after it was marked",
          list);
    }
  }

  /** The ids above the first, up to the second, had been saved and were not found. */
  private void checkAbsent(InboxCall witness, int above, int upTo) throws Contradiction {
    for (int id = upTo; id > above; id--) {
      boolean explained = false;
      for (InboxCall delete = facts.firstDeleter(id); delete != null; delete = delete.nextDeleter) {
        explained |= delete.start <= witness.end;
      }
      if (!explained) {
        throw new Contradiction(
            "P1/P2 lost write or stale read: the saved message " + id + " is missing",
            witness,
            facts.appends[id]);
      }
    }
  }

  private void checkDelete(InboxCall delete) throws Contradiction {
    int possibly = facts.possiblyAppended(delete.end);
    if (delete.result == 0) {
      if (delete.argument <= facts.surelyAppended(delete.start)
          && delete.argument > Math.max(0, possibly - facts.keep)) {
        checkAbsent(delete, (int) delete.argument - 1, (int) delete.argument);
      }
    } else if (delete.argument < 1 || delete.argument > possibly) {
      throw new Contradiction("P2 wrong answer: a message was deleted before it was sent", delete);
    } else {
      for (InboxCall other = delete.nextDeleter; other != null; other = other.nextDeleter) {
        if (other.answered()) {
          throw new Contradiction("P1 lost write: one message was deleted twice", other, delete);
        }
      }
    }
  }

  private void checkCount(InboxCall call) throws Contradiction {
    int surely = facts.surelyAppended(call.start);
    int possibly = facts.possiblyAppended(call.end);
    int floor =
        Math.min(surely, Math.max(possiblyRead.before(call.end + 1), possibly - facts.keep));
    int least = surely - floor - (facts.deletableAbove(surely) - facts.deletableAbove(floor));
    long read =
        Math.max(
            surelyRead.before(call.start),
            call.op == Op.MARK_READ ? Math.min(call.argument, possibly) : 0);
    long most = Math.min(facts.keep, Math.max(0, possibly - read));
    if (call.result < least || call.result > most) {
      throw new Contradiction(
          "P1/P2 lost write or stale read: the unread count must be from %s to %s"
              .formatted(least, most),
          call);
    }
    call.lastFittingId = lastIdWithUnread(call, surely, possibly);
  }

  private int lastIdWithUnread(InboxCall call, int surely, int possibly) throws Contradiction {
    int read = possiblyRead.before(call.end + 1);
    int id = possibly;
    while (id >= surely) {
      int floor = Math.max(Math.min(read, mostReadAt[id]), id - facts.keep);
      int least = id - floor - (facts.deletableAbove(id) - facts.deletableAbove(floor));
      if (least <= call.result) {
        return id;
      }
      // One message less lowers the count by one at most.
      id -= least - (int) call.result;
    }
    throw new Contradiction("P1/P2 lost write or stale read: the unread count is too low", call);
  }

  /** A mark that left so many unread cannot have run before there were so many above it. */
  private static int[] mostReadAt(InboxFacts facts, List<InboxCall> marks) {
    int[] most = new int[facts.appends.length];
    for (InboxCall mark : marks) {
      int upTo = (int) Math.max(0, Math.min(mark.argument, most.length));
      long first =
          Math.max(facts.surelyAppended(mark.start), mark.result > 0 ? upTo + mark.result : 0);
      if (first < most.length) {
        most[(int) first] = Math.max(most[(int) first], upTo);
      }
    }
    Arrays.setAll(most, id -> id == 0 ? most[0] : Math.max(most[id - 1], most[id]));
    Arrays.setAll(most, id -> Math.min(most[id], id));
    return most;
  }

  /** The highest id up to which, from the floor on, no more than so many are never deleted. */
  private int lastIdWithAtMost(int count, int floor) {
    int last = floor + count;
    for (int i = facts.deletableAbove(floor);
        i < facts.deletable.length && facts.deletable[i] <= last + 1;
        i++) {
      last++;
    }
    return last;
  }
}
