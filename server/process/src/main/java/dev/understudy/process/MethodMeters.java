package dev.understudy.process;

import dev.understudy.api.ServiceException;
import dev.understudy.node.calls.CallMeter;
import dev.understudy.node.calls.CallTimes;
import dev.understudy.process.diagnosis.TimeHistogram;
import dev.understudy.process.web.Metrics;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.report.NodeFigures;
import dev.understudy.service.call.CallPeek;
import dev.understudy.service.events.EventQuery;
import dev.understudy.service.schema.Schema;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;

/** Counts and times one loop's calls by method. The schema bounds the number of series. */
final class MethodMeters implements CallMeter {
  private final Int2ObjectHashMap<Meter> byId = new Int2ObjectHashMap<>();
  private final Meter unknown = new Meter("(unknown)");
  private long slowNanos = Long.MAX_VALUE;
  private Consumer<CallTimes> explainer = call -> {};

  /** How an attempt failed. */
  private enum Kind {
    THROWN,
    DROPPED,
    INVALID,
    EXPIRED,
    OVERLOADED,
    REDIRECTED
  }

  private static final class Meter {
    final String method;
    final long[] errors = new long[Kind.values().length];
    final TimeHistogram times = new TimeHistogram();
    long calls;

    Meter(String method) {
      this.method = method;
    }
  }

  MethodMeters(Schema schema) {
    schema.methods().forEach(method -> byId.put(method.id(), new Meter(method.name())));
    if (schema.hasEvents()) {
      byId.put(EventQuery.METHOD_ID, new Meter(EventQuery.NAME));
    }
  }

  @Override
  public void onAnswered(int method, Status status, byte[] body, long tookNanos) {
    Meter meter = byId.getOrDefault(method, unknown);
    meter.calls++;
    if (status != Status.OK) {
      meter.errors[kindOf(status).ordinal()]++;
      return;
    }
    ServiceException thrown = method == EventQuery.METHOD_ID ? null : CallPeek.thrownIn(body);
    if (thrown != null) {
      meter.errors[(thrown.wasDropped() ? Kind.DROPPED : Kind.THROWN).ordinal()]++;
    }
    meter.times.add(tookNanos);
  }

  void explainCalls(long fromNanos, Consumer<CallTimes> to) {
    slowNanos = fromNanos;
    explainer = to;
  }

  @Override
  public long slowNanos() {
    return slowNanos;
  }

  @Override
  public void explain(CallTimes call) {
    explainer.accept(call);
  }

  @Override
  public List<NodeFigures.MethodTimes> takeTimes() {
    return byId.values().stream()
        .map(meter -> new NodeFigures.MethodTimes(meter.method, meter.times.takeNew()))
        .filter(each -> each.times().total() > 0)
        .toList();
  }

  private static Kind kindOf(Status status) {
    return switch (status) {
      case INVALID -> Kind.INVALID;
      case EXPIRED -> Kind.EXPIRED;
      case OVERLOADED -> Kind.OVERLOADED;
      default -> Kind.REDIRECTED;
    };
  }

  void measure(Metrics metrics, String loop) {
    byId.values().forEach(meter -> measure(meter, metrics, loop));
    if (unknown.calls > 0) {
      measure(unknown, metrics, loop);
    }
  }

  private static void measure(Meter meter, Metrics metrics, String loop) {
    meter.times.measure(
        metrics
            .labelled("loop", loop, "method", meter.method)
            .counter("calls", "Attempts answered, in any way.", meter.calls),
        "call_seconds",
        "Time in the node of the calls that ran, replication included.");
    for (Kind kind : Kind.values()) {
      metrics
          .labelled(
              "loop", loop, "method", meter.method, "kind", kind.name().toLowerCase(Locale.ROOT))
          .counter("call_errors", "Attempts that returned no value.", meter.errors[kind.ordinal()]);
    }
  }
}
