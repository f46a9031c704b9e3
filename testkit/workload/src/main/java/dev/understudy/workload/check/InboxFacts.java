package dev.understudy.workload.check;

import dev.understudy.workload.check.InboxCall.Op;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one inbox's history says before any search. Ids fix the order of the appends, which is what
 * makes the inbox cheap to check. An id that no answer names must belong to an unanswered append.
 */
final class InboxFacts {
  final int keep;

  /** Calls other than appends, by their start. */
  final List<InboxCall> answered = new ArrayList<>();

  final List<InboxCall> unanswered = new ArrayList<>();

  /** By id, from 1. The last ones may never have been applied. */
  final InboxCall[] appends;

  /** By id: it was appended no sooner, and no later, than these times. Both only grow. */
  final long[] earliest;

  final long[] latest;

  /** The ids that some call may have deleted, sorted, and the first such call of each. */
  final int[] deletable;

  private final @Nullable InboxCall[] deleters;

  /** The calls must be sorted by their start. */
  InboxFacts(List<InboxCall> calls, int keep) throws Contradiction {
    this.keep = keep;
    List<InboxCall> allAppends = new ArrayList<>();
    for (InboxCall call : calls) {
      List<InboxCall> kind =
          call.op == Op.APPEND ? allAppends : call.answered() ? answered : unanswered;
      call.number = kind.size();
      kind.add(call);
    }
    Turns.guess(calls);
    appends = new InboxCall[allAppends.size() + 1];
    earliest = new long[appends.length];
    latest = new long[appends.length + 1];
    Arrays.fill(latest, Timeline.OPEN);
    placeAnswered(allAppends);
    placeUnanswered(allAppends);
    boundTimes();
    deleters = new InboxCall[appends.length];
    for (InboxCall call : calls) {
      if (call.mayHaveDeleted() && call.argument >= 1 && call.argument < appends.length) {
        call.nextDeleter = deleters[(int) call.argument];
        deleters[(int) call.argument] = call;
      }
    }
    deletable = IntStream.range(1, appends.length).filter(id -> deleters[id] != null).toArray();
  }

  @Nullable InboxCall firstDeleter(int id) {
    return deleters[id];
  }

  /** The position in {@link #deletable} of the first id above this one. */
  int deletableAbove(int id) {
    int found = Arrays.binarySearch(deletable, id + 1);
    return found >= 0 ? found : -found - 1;
  }

  /** The highest id that was surely appended before a time. */
  int surelyAppended(long time) {
    return countBelow(latest, 1, appends.length, time);
  }

  /** The highest id that may have been appended by a time. */
  int possiblyAppended(long time) {
    return time == Timeline.OPEN
        ? appends.length - 1
        : countBelow(earliest, 1, appends.length, time + 1);
  }

  /** How many of a sorted range are below the limit. */
  static int countBelow(long[] sorted, int from, int to, long limit) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sorted[middle] < limit) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - from;
  }

  private void placeAnswered(List<InboxCall> all) throws Contradiction {
    for (InboxCall append : all) {
      if (append.answered()) {
        int id = existing(append.result, append);
        if (appends[id] != null) {
          throw new Contradiction(
              "P1 lost write: two appends got the id " + id, appends[id], append);
        }
        appends[id] = append;
        latest[id] = append.end;
      }
    }
  }

  /** An append that a list shows takes that id. The rest fill the gaps, earliest first. */
  private void placeUnanswered(List<InboxCall> all) throws Contradiction {
    Map<Long, ArrayDeque<InboxCall>> byBody = new HashMap<>();
    Set<InboxCall> unplaced = new LinkedHashSet<>();
    for (InboxCall append : all) {
      if (!append.answered()) {
        byBody.computeIfAbsent(append.argument, body -> new ArrayDeque<>()).add(append);
        unplaced.add(append);
      }
    }
    TreeMap<Integer, Sighting> sightings = new TreeMap<>();
    for (InboxCall list : answered) {
      for (int i = 0; i < list.messages(); i++) {
        int id = existing(list.id(i), list);
        if (appends[id] == null) {
          sightings.putIfAbsent(id, new Sighting(list, list.body(i)));
        }
      }
    }
    for (Map.Entry<Integer, Sighting> seen : sightings.entrySet()) {
      InboxCall append = byBody.getOrDefault(seen.getValue().body, new ArrayDeque<>()).poll();
      if (append == null) {
        throw new Contradiction(
            "P3 applied twice, or although refused: no append is left to explain message "
                + seen.getKey(),
            seen.getValue().list);
      }
      appends[seen.getKey()] = append;
      unplaced.remove(append);
    }
    Iterator<InboxCall> rest = unplaced.iterator();
    for (int id = 1; rest.hasNext(); id++) {
      if (appends[id] == null) {
        appends[id] = rest.next();
      }
    }
  }

  private record Sighting(InboxCall list, long body) {}

  private int existing(long id, InboxCall witness) throws Contradiction {
    if (id < 1 || id >= appends.length) {
      throw new Contradiction(
          "P3 applied twice, or although refused: there is a message %s after only %s appends"
              .formatted(id, appends.length - 1),
          witness);
    }
    return (int) id;
  }

  private void boundTimes() throws Contradiction {
    earliest[0] = Long.MIN_VALUE;
    InboxCall lastToStart = null;
    for (int id = 1; id < appends.length; id++) {
      lastToStart =
          lastToStart == null || appends[id].start > lastToStart.start ? appends[id] : lastToStart;
      earliest[id] = lastToStart.start;
      if (earliest[id] > latest[id]) {
        throw new Contradiction(
            lastToStart.answered()
                ? "P1 lost write: an append got a lower id than one that was answered before it began"
                : "P3 applied twice: too few appends had begun to explain the id",
            appends[id],
            lastToStart);
      }
    }
    for (int id = appends.length - 1; id > 0; id--) {
      latest[id] = Math.min(latest[id], latest[id + 1]);
    }
  }
}
