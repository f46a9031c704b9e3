package dev.understudy.simulation.audit;

import dev.understudy.protocol.Partitioning;
import dev.understudy.simulation.trace.Timeline;
import dev.understudy.workload.check.Finding;
import dev.understudy.workload.history.Request;
import dev.understudy.workload.load.Load;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Puts the requests that broke a promise, and the slowest, on a timeline. */
public final class NotableRequests {
  private static final int SHOWN = 200;
  private static final long SLOW_NANOS = 100_000_000;

  private NotableRequests() {}

  public static void draw(Load load, int partitions, Timeline timeline) {
    for (Finding finding :
        load.verdict().findings().stream().filter(Finding::certain).limit(SHOWN / 10).toList()) {
      finding.requests().forEach(request -> draw(request, partitions, true, timeline));
      long seen = finding.requests().stream().mapToLong(Request::endNanos).max().orElse(0);
      timeline.onViolation(
          seen, Partitioning.partitionOf(finding.key(), partitions), finding.toString());
    }
    Comparator<Request> byWait =
        Comparator.comparingLong(request -> request.endNanos() - request.startNanos());
    PriorityQueue<Request> slowest = new PriorityQueue<>(byWait);
    load.history()
        .forEach(
            request -> {
              if (request.endNanos() - request.startNanos() >= SLOW_NANOS) {
                slowest.add(request);
                if (slowest.size() > SHOWN) {
                  slowest.remove();
                }
              }
            });
    slowest.stream()
        .sorted(byWait.reversed())
        .forEach(request -> draw(request, partitions, false, timeline));
  }

  private static void draw(Request request, int partitions, boolean offending, Timeline timeline) {
    int partition = Partitioning.partitionOf(request.key(), partitions);
    timeline.onRequest(
        request.startNanos(),
        request.endNanos(),
        "client:" + request.client(),
        partition,
        request.toString(),
        offending);
  }
}
