package dev.understudy.workload.check;

import dev.understudy.client.Outcome;
import dev.understudy.service.schema.Schema;
import dev.understudy.workload.history.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Joins the lines of a file that carry one write's id, as when another process retried it. */
final class Retries {
  private Retries() {}

  static List<Request> merge(List<Request> requests, Schema schema, List<Finding> findings) {
    List<Request> merged = new ArrayList<>();
    Map<List<Object>, Integer> positions = new HashMap<>();
    for (Request request : requests) {
      boolean named = schema.method(request.op()).write() && !request.id().isEmpty();
      Integer position =
          named
              ? positions.putIfAbsent(
                  List.of(request.id(), request.op(), request.args()), merged.size())
              : null;
      if (position == null) {
        merged.add(request);
        continue;
      }
      Request earlier = merged.get(position);
      if (earlier.answered()
          && request.answered()
          && !(Objects.equals(earlier.result(), request.result())
              && Objects.equals(earlier.error(), request.error()))) {
        findings.add(
            Finding.of(
                "P3 applied twice: one request id got two different answers", earlier, request));
      }
      merged.set(position, join(earlier, request));
    }
    return merged;
  }

  /** From the first attempt's start to the first answer. */
  private static Request join(Request one, Request other) {
    boolean firstKnowsMore =
        one.answered() == other.answered()
            ? one.answered() ? one.endNanos() <= other.endNanos() : one.outcome() == Outcome.UNKNOWN
            : one.answered();
    Request best = firstKnowsMore ? one : other;
    return new Request(
        best.client(),
        best.id(),
        best.op(),
        best.key(),
        best.args(),
        Math.min(one.startNanos(), other.startNanos()),
        best.endNanos(),
        best.outcome(),
        best.result(),
        best.error());
  }
}
