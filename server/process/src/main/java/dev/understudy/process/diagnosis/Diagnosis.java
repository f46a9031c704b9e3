package dev.understudy.process.diagnosis;

import dev.understudy.node.calls.CallTimes;
import dev.understudy.process.web.Metrics;
import dev.understudy.protocol.MeterSink;
import dev.understudy.protocol.NodeIds;
import dev.understudy.service.schema.Schema;
import dev.understudy.workload.scenario.Settings;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** How a real node explains its calls. A replay of its recording has none of this. */
public final class Diagnosis {
  private static final long USUAL_SLOW_NANOS = 1_000_000_000;

  private final String process;
  private final long slowNanos;
  private final boolean showsKeys;
  private final @Nullable Spans spans;
  private final ServiceSeries series = new ServiceSeries();

  /** Throws {@link IllegalArgumentException} if a setting is wrong. */
  public Diagnosis(Settings settings, int machine) {
    process = NodeIds.processName(machine);
    slowNanos = settings.number("slow_call", USUAL_SLOW_NANOS);
    showsKeys = settings.flag("log_keys", false);
    String collector = settings.text("traces_to", "");
    spans = collector.isEmpty() ? null : new Spans(collector, process);
  }

  public MeterSink meters() {
    return series;
  }

  public long slowNanos() {
    return slowNanos;
  }

  /** What takes one loop's slow and sampled calls. */
  public Consumer<CallTimes> forLoop(int node, Schema schema) {
    SlowCallLog log = new SlowCallLog(node, LoggerFactory.getLogger(process)::warn);
    return call -> {
      if (call.totalNanos() >= slowNanos) {
        log.add(call, () -> CallNames.of(call, schema, showsKeys));
      }
      if (spans != null && call.trace() != null) {
        spans.add(call, call.trace(), CallNames.of(call, schema, showsKeys));
      }
    };
  }

  public void measure(Metrics metrics) {
    series.measure(metrics);
  }
}
