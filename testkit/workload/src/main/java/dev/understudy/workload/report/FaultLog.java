package dev.understudy.workload.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.understudy.protocol.operations.Failover;
import dev.understudy.protocol.operations.Span;
import dev.understudy.workload.scenario.ReportNumbers;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** When a run's faults began and ended, which gives each a timeline in the report. */
public final class FaultLog {
  /** Faults that strike within this time of each other share a timeline. */
  private static final int TOGETHER_MILLIS = 20;

  private final long zeroWallMillis;

  /** By their time in the measured window, in ms. */
  private final TreeMap<Long, String> changes = new TreeMap<>();

  /** The argument is the wall time at which the measured window opens. */
  public FaultLog(long zeroWallMillis) {
    this.zeroWallMillis = zeroWallMillis;
  }

  public synchronized void add(long nanosInWindow, String what) {
    long millis = nanosInWindow / 1_000_000;
    Long before = changes.floorKey(millis);
    long at = before != null && millis - before < TOGETHER_MILLIS ? before : millis;
    changes.merge(at, what, (first, second) -> first + ", " + second);
  }

  /** Each timeline lasts until the next begins. */
  synchronized ArrayNode timelines(Moments moments, List<Span> spans) {
    ArrayNode all = JsonNodeFactory.instance.arrayNode();
    changes.forEach(
        (from, what) -> {
          long until = Objects.requireNonNullElse(changes.higherKey(from), Long.MAX_VALUE / 2);
          ObjectNode one = all.addObject().put("fault", what).put("at_s", from / 1e3);
          for (Span span :
              Failover.between(zeroWallMillis + from, zeroWallMillis + until, spans).steps()) {
            if (span.step() != Span.Step.LAST_HEARD && span.step() != Span.Step.LATE_COMMIT) {
              one.putObject(span.step().name().toLowerCase(Locale.ROOT))
                  .put("first_ms", span.firstMillis())
                  .put("last_ms", span.lastMillis())
                  .put("count", span.count());
            }
          }
          one.put("backlog_gone_ms", moments.backlogGoneMillis(from, until) - from);
          one.put(ReportNumbers.LONGEST, moments.longestMillis(from, until));
        });
    return all;
  }

  /** One of the timelines, for a person. */
  static String describe(JsonNode timeline) {
    StringBuilder text = new StringBuilder();
    text.append("%s s: %s\n".formatted(timeline.path("at_s"), timeline.path("fault").asText()));
    for (Map.Entry<String, JsonNode> entry : timeline.properties()) {
      JsonNode value = entry.getValue();
      if (value.isObject()) {
        text.append(
            "  %-22s %s to %s ms, %s times\n"
                .formatted(
                    entry.getKey(),
                    value.path("first_ms"),
                    value.path("last_ms"),
                    value.path("count")));
      } else if (entry.getKey().endsWith("_ms")) {
        text.append("  %-22s %s\n".formatted(entry.getKey(), value));
      }
    }
    return text.toString();
  }
}
