package dev.understudy.protocol.operations;

import dev.understudy.protocol.operations.Span.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * The timeline of one failover.
 *
 * @param steps for each step that was taken, its first and last time in ms after the start
 */
public record Failover(long startMillis, List<Span> steps) {
  /** With no step for so long, the next belongs to another failover. */
  private static final int QUIET_MILLIS = 3000;

  /** What began from a known fault on, and before the next. */
  public static Failover between(long startMillis, long endMillis, List<Span> spans) {
    Map<Step, Span> steps = new EnumMap<>(Step.class);
    for (Span span : spans) {
      if (span.lastMillis() >= startMillis && span.firstMillis() < endMillis) {
        long first = Math.max(span.firstMillis(), startMillis) - startMillis;
        long last = Math.min(span.lastMillis(), endMillis) - startMillis;
        steps.merge(span.step(), new Span(span.step(), first, last, span.count()), Span::with);
      }
    }
    return new Failover(startMillis, List.copyOf(steps.values()));
  }

  /** The failovers among the spans, newest first, where the faults' times are not known. */
  public static List<Failover> among(List<Span> spans) {
    List<Span> byTime =
        spans.stream()
            .filter(span -> span.step() != Step.LATE_COMMIT)
            .sorted(Comparator.comparingLong(Span::firstMillis))
            .toList();
    List<Failover> found = new ArrayList<>();
    for (int next = 0; next < byTime.size(); ) {
      long start = byTime.get(next).firstMillis();
      long end = start + QUIET_MILLIS;
      for (; next < byTime.size() && byTime.get(next).firstMillis() < end; next++) {
        end = Math.max(end, byTime.get(next).lastMillis() + QUIET_MILLIS);
      }
      Failover failover = between(start, end, spans);
      if (failover.steps.stream().anyMatch(span -> span.step() == Step.VERDICT)) {
        found.add(0, failover);
      }
    }
    return found;
  }
}
