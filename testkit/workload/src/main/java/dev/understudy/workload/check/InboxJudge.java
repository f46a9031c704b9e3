package dev.understudy.workload.check;

import dev.understudy.client.Outcome;
import dev.understudy.workload.check.InboxCall.Op;
import dev.understudy.workload.check.InboxPrefix.Guide;
import dev.understudy.workload.history.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks an inbox without running it, fast enough for millions of requests to one key. */
final class InboxJudge implements Judge {
  private static final long SPARE_WORK = 100_000_000;

  private final int keep;

  InboxJudge(int keep) {
    this.keep = keep;
  }

  @Override
  public @Nullable Finding judge(List<Request> requests) {
    return judge(requests, failed -> null);
  }

  /**
   * The same, but another judge first sees the requests that have an error. A pass of its own would
   * unpack a busy key's requests once more, which makes the check half as long again.
   */
  @Nullable Finding judge(List<Request> requests, Judge ofErrors) {
    List<Request> failed = new ArrayList<>();
    List<InboxCall> calls = new ArrayList<>(requests.size());
    for (int i = 0; i < requests.size(); i++) {
      Request request = requests.get(i);
      if (request.error() != null) {
        failed.add(request);
      }
      if (needsPlace(request)) {
        calls.add(new InboxCall(request, i));
      }
    }
    Finding ofOther = ofErrors.judge(failed);
    if (ofOther != null) {
      return ofOther;
    }
    for (Request request : failed) {
      if (request.answered() && !mayThrow(request, Objects.requireNonNull(request.error()))) {
        return Finding.of("P2 wrong answer: the inbox does not throw here", request);
      }
    }
    return order(calls, requests);
  }

  private static boolean needsPlace(Request request) {
    return request.answered() ? request.error() == null : request.outcome() != Outcome.REFUSED;
  }

  private @Nullable Finding order(List<InboxCall> calls, List<Request> requests) {
    calls.removeIf(call -> !call.answered() && (call.op == Op.LIST || call.op == Op.UNREAD));
    calls.sort(Comparator.comparingLong(call -> call.start));
    try {
      InboxFacts facts = new InboxFacts(calls, keep);
      if (facts.answered.isEmpty()) {
        return null;
      }
      new InboxBounds(facts).check();
      long work = SPARE_WORK + 2000L * calls.size();
      for (Guide shortcut : List.of(Guide.TURNS, Guide.HASTE)) {
        if (search(facts, shortcut, work).run() == OrderSearch.Verdict.ORDERED) {
          return null;
        }
      }
      OrderSearch<InboxPrefix> exact = search(facts, Guide.ANSWERS, work);
      return Finding.of(exact.run(), () -> requests.get(exact.furthest().mostUrgent().source));
    } catch (Contradiction found) {
      return Finding.of(
          String.valueOf(found.getMessage()),
          Arrays.stream(found.sources).mapToObj(requests::get).toArray(Request[]::new));
    }
  }

  private static OrderSearch<InboxPrefix> search(InboxFacts facts, Guide guide, long work) {
    return new OrderSearch<>(new InboxPrefix(facts, guide), work);
  }

  /** Only a list can fail: for a negative limit, or a result too large to send. */
  private static boolean mayThrow(Request request, String error) {
    return request.op().equals("list")
        && request.args().get(0) instanceof Number limit
        && (limit.longValue() < 0 || error.contains("the result takes"));
  }
}
