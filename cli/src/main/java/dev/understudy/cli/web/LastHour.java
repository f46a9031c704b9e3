package dev.understudy.cli.web;

import dev.understudy.protocol.CommitWaits;
import dev.understudy.protocol.TimeCounts;
import dev.understudy.protocol.operations.OperatorMessage.Activity;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import dev.understudy.protocol.report.NodeFigures.MethodTimes;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the managers have said in the last hour, so that a page shows it as soon as it opens. */
final class LastHour {
  private static final long SPAN_MILLIS = 3_600_000;
  private static final long MINUTE_MILLIS = 60_000;

  private final ArrayDeque<Kept> kept = new ArrayDeque<>();
  private @Nullable Activity previous;

  /**
   * One moment. A value is null where it is unknown.
   *
   * @param p99 by method, in ms, of the calls since the sample before
   */
  record Sample(
      long millis,
      @Nullable Long rate,
      @Nullable Double mean,
      @Nullable Double longest,
      @Nullable Integer busiest,
      @Nullable Integer median,
      Map<String, Double> p99) {}

  /** A method's calls of the hour. It has no recent p99 if it was not called in the last minute. */
  record Method(String method, long calls, double p99, @Nullable Double recentP99) {}

  private record Kept(Sample sample, Map<String, TimeCounts> calls) {}

  /** Each answer is null if the managers gave none. */
  synchronized void add(long millis, @Nullable Status status, @Nullable Activity activity) {
    Map<String, TimeCounts> calls = activity == null ? Map.of() : callsSince(previous, activity);
    previous = activity == null ? previous : activity;
    Map<String, Double> p99 = new TreeMap<>();
    calls.forEach((method, times) -> p99.put(method, times.p99Millis()));
    CommitWaits waits = status == null ? CommitWaits.NONE : status.commitWaits();
    List<Activity.Load> loads = activity == null ? List.of() : activity.busiestNodes();
    Sample sample =
        new Sample(
            millis,
            status == null ? null : status.requestsPerSecond(),
            waits.commits() == 0 ? null : waits.totalMicros() / 1e3 / waits.commits(),
            waits.commits() == 0 ? null : waits.longestMicros() / 1e3,
            loads.isEmpty() ? null : loads.get(0).busyPercent(),
            activity == null ? null : activity.medianBusyPercent(),
            p99);
    kept.add(new Kept(sample, calls));
    // A clock that was put back leaves samples in the future.
    kept.removeIf(each -> each.sample.millis < millis - SPAN_MILLIS || each.sample.millis > millis);
  }

  private static Map<String, TimeCounts> callsSince(@Nullable Activity before, Activity now) {
    Map<String, TimeCounts> calls = new TreeMap<>();
    if (before != null) {
      now.methods().forEach(each -> calls.put(each.method(), each.times()));
      for (MethodTimes each :
          before.term() == now.term() ? before.methods() : List.<MethodTimes>of()) {
        calls.computeIfPresent(each.method(), (method, all) -> all.minus(each.times()));
      }
      calls.values().removeIf(times -> times.total() == 0);
    }
    return calls;
  }

  synchronized List<Sample> samplesAfter(long millis) {
    return kept.stream().map(Kept::sample).filter(each -> each.millis > millis).toList();
  }

  /** The most called first. */
  synchronized List<Method> methods() {
    Map<String, TimeCounts> hour = callsWithin(SPAN_MILLIS);
    Map<String, TimeCounts> minute = callsWithin(MINUTE_MILLIS);
    return hour.entrySet().stream()
        .map(
            each -> {
              TimeCounts recent = minute.get(each.getKey());
              TimeCounts all = each.getValue();
              return new Method(
                  each.getKey(),
                  all.total(),
                  all.p99Millis(),
                  recent == null ? null : recent.p99Millis());
            })
        .sorted(Comparator.comparingLong(Method::calls).reversed())
        .toList();
  }

  private Map<String, TimeCounts> callsWithin(long millis) {
    Map<String, TimeCounts> sums = new TreeMap<>();
    for (Kept each : kept) {
      if (each.sample.millis >= kept.getLast().sample.millis - millis) {
        each.calls.forEach((method, times) -> sums.merge(method, times, TimeCounts::plus));
      }
    }
    return sums;
  }
}
