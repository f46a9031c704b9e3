package dev.understudy.workload.check;

import dev.understudy.workload.check.InboxCall.Op;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Guesses between which appends each call ran. A client's calls run in the order in which it sent
 * them, or if some were refused and sent again, in the order in which they were answered. Nothing
 * promises that, so it only tells a search where to look.
 */
final class Turns {
  private Turns() {}

  /** Sets the turns of the calls. */
  static void guess(List<InboxCall> calls) {
    Map<Integer, List<InboxCall>> byClient =
        calls.stream().collect(Collectors.groupingBy(call -> call.client));
    for (List<InboxCall> own : byClient.values()) {
      widen(own, call -> call.start, call -> call.end);
      widen(own, call -> call.end, call -> call.start);
    }
  }

  /** Lets each call's turn cover the ids between its neighbouring appends in one order. */
  private static void widen(
      List<InboxCall> own, ToLongFunction<InboxCall> time, ToLongFunction<InboxCall> tieBreaker) {
    List<InboxCall> ordered =
        own.stream().sorted(Comparator.comparingLong(time).thenComparingLong(tieBreaker)).toList();
    long before = 0;
    for (InboxCall call : ordered) {
      before = call.op == Op.APPEND && call.answered() ? call.result : before;
      call.turnFromId = Math.min(call.turnFromId, before);
    }
    long after = Long.MAX_VALUE;
    for (int i = ordered.size() - 1; i >= 0; i--) {
      InboxCall call = ordered.get(i);
      after = call.op == Op.APPEND && call.answered() ? call.result : after;
      call.turnUntilId = Math.max(call.turnUntilId, after);
    }
  }
}
