package dev.understudy.process.diagnosis;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.node.calls.CallTimes;
import dev.understudy.process.web.Metrics;
import dev.understudy.protocol.CallMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Neither a stall nor a service can make the log or the metrics grow without bound. */
class BoundsTest {
  private static final long SECOND = 1_000_000_000;

  private static void addSlowRead(SlowCallLog log, long nanos) {
    CallMessage.Request read = new CallMessage.ReadRequest(1, 7, false, new byte[0]);
    log.add(
        new CallTimes(read, null, CallMessage.Status.OK, 0, 0, 0, nanos, List.of(), nanos),
        () -> new CallNames("list", 7, null, null));
  }

  @Test
  void aStallLogsItsFirstCallsAndCountsTheOthers() {
    List<String> lines = new ArrayList<>();
    SlowCallLog log = new SlowCallLog(0, lines::add);
    for (int i = 0; i < 5000; i++) {
      addSlowRead(log, 2 * SECOND);
    }
    assertEquals(SlowCallLog.LINES_AT_ONCE, lines.size());

    addSlowRead(log, 3 * SECOND);
    addSlowRead(log, 3 * SECOND);

    assertEquals(SlowCallLog.LINES_AT_ONCE + 1, lines.size());
    assertTrue(lines.get(lines.size() - 1).contains("; 4980 slow calls since"), lines::toString);
  }

  @Test
  void namesBeyondTheLimitShareOneSeries() {
    ServiceSeries series = new ServiceSeries();
    for (int user = 0; user < 1000; user++) {
      series.count("user " + user, 1);
    }
    series.count("user 0", 1);
    Metrics metrics = new Metrics();
    series.measure(metrics);
    String text = metrics.toResponse().body();

    assertEquals(ServiceSeries.MOST_NAMES + 1, text.lines().filter(l -> l.contains("{")).count());
    assertTrue(text.contains("{name=\"(other)\"} 800") && text.contains("{name=\"user 0\"} 2"));
  }

  @Test
  void noAmountBreaksTheMetrics() {
    ServiceSeries series = new ServiceSeries();
    series.count("paid", Long.MAX_VALUE);
    series.count("paid", 1);
    series.time("took", Long.MAX_VALUE);
    Metrics metrics = new Metrics();
    series.measure(metrics);
    assertTrue(metrics.toResponse().body().contains("{name=\"paid\"} 9.22"));
  }
}
