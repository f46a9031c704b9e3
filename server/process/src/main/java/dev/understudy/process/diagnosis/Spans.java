package dev.understudy.process.diagnosis;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.understudy.node.calls.CallTimes;
import dev.understudy.node.replica.protocol.SyncTimes;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.TraceContext;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.context.Context;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporterBuilder;
import io.opentelemetry.sdk.common.Clock;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import java.time.Duration;

/**
 * Sends a span for each sampled attempt to a collector. A thread of the library's does that, and
 * drops the spans that it cannot keep up with.
 */
final class Spans {
  private static final Duration BATCHED_FOR = Duration.ofSeconds(1);

  private final Tracer tracer;

  /** Throws {@link IllegalArgumentException} unless the collector's address is an HTTP URL. */
  Spans(String collector, String process) {
    OtlpHttpSpanExporter exporter = exporterTo(collector).build();
    Resource node =
        Resource.builder()
            .put("service.name", "understudy")
            .put("service.instance.id", process)
            .build();
    tracer =
        SdkTracerProvider.builder()
            .setResource(node)
            .addSpanProcessor(
                BatchSpanProcessor.builder(exporter).setScheduleDelay(BATCHED_FOR).build())
            .build()
            .get("dev.understudy");
  }

  static OtlpHttpSpanExporterBuilder exporterTo(String collector) {
    return OtlpHttpSpanExporter.builder()
        .setEndpoint(collector)
        .setComponentLoader(CollectorSender.LOADER);
  }

  /** The call has only just been answered. */
  void add(CallTimes call, TraceContext caller, CallNames names) {
    long toWall = Clock.getDefault().now() - call.answeredNanos();
    SpanContext parent =
        SpanContext.createFromRemoteParent(
            caller.traceId(), caller.spanId(), TraceFlags.getSampled(), TraceState.getDefault());
    Span span =
        tracer
            .spanBuilder(names.method())
            .setParent(Context.root().with(Span.wrap(parent)))
            .setSpanKind(SpanKind.SERVER)
            .setStartTimestamp(call.cameNanos() + toWall, NANOSECONDS)
            .setAttribute("understudy.partition", names.partition())
            .setAttribute("understudy.queued_ms", call.queuedNanos() / 1e6)
            .setAttribute("understudy.running_ms", call.runningNanos() / 1e6)
            .setAttribute("understudy.disk_ms", call.diskNanos() / 1e6)
            .setAttribute("understudy.commit_ms", call.committingNanos() / 1e6)
            .startSpan();
    if (names.requestId() != null) {
      span.setAttribute("understudy.request_id", names.requestId());
    }
    if (names.key() != null) {
      span.setAttribute("understudy.key", names.key());
    }
    if (call.status() != CallMessage.Status.OK) {
      span.setStatus(StatusCode.ERROR, call.status().name());
    }
    for (SyncTimes.Sync sync : call.syncs()) {
      tracer
          .spanBuilder(sync.wasDropped() ? "dropped" : "sync")
          .setParent(Context.root().with(span))
          .setStartTimestamp(call.ranNanos() + toWall, NANOSECONDS)
          .setAttribute("understudy.replica", SlowCallLog.nameOf(sync))
          .startSpan()
          .end(Math.max(sync.nanos(), call.ranNanos()) + toWall, NANOSECONDS);
    }
    span.end(call.answeredNanos() + toWall, NANOSECONDS);
  }
}
