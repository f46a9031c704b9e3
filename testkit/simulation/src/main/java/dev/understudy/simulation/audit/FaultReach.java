package dev.understudy.simulation.audit;

import dev.understudy.client.Outcome;
import dev.understudy.protocol.Partitioning;
import dev.understudy.service.schema.Schema;
import dev.understudy.simulation.check.BackInTime;
import dev.understudy.simulation.check.Configurations;
import dev.understudy.workload.history.History;
import dev.understudy.workload.history.Request;
import dev.understudy.workload.report.Report;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;

/** Measures how far the faults reached: into other partitions, and beyond their own end. */
public final class FaultReach {
  private static final int DIGITS = 3;
  private static final long SLOW_NANOS = 100_000_000;

  private final Schema schema;
  private final Configurations configurations;
  private final long from;
  private final long to;
  private final Histogram untouchedMicros = new Histogram(DIGITS);
  private final List<Request> overdue = new ArrayList<>();
  private long lastSlowEnd;

  /** Looks at the writes first sent in that time, and counts their waits from then. */
  public FaultReach(Schema schema, Configurations configurations, long from, long to) {
    this.schema = schema;
    this.configurations = configurations;
    this.from = from;
    this.to = to;
  }

  public void measure(History history) {
    history.shards().parallel().forEach(shard -> measure(history, shard));
  }

  /** The requests of any phase that waited longer than P4 allows, in no order. */
  public List<Request> overdue() {
    return overdue;
  }

  public Report addTo(Report report, long disturbedAt) {
    Double p99 =
        untouchedMicros.getTotalCount() == 0
            ? null
            : untouchedMicros.getValueAtPercentile(99) / 1e3;
    return report
        .with("untouched_write_p99_ms", p99)
        .with("settled_s", Math.max(0, lastSlowEnd - Math.max(from, disturbedAt)) / 1e9);
  }

  private void measure(History history, int shard) {
    FaultReach part = new FaultReach(schema, configurations, from, to);
    history.forEachKey(shard, part::add);
    synchronized (this) {
      overdue.addAll(part.overdue);
      untouchedMicros.add(part.untouchedMicros);
      lastSlowEnd = Math.max(lastSlowEnd, part.lastSlowEnd);
    }
  }

  private void add(String key, List<Request> requests) {
    boolean touched =
        configurations.hasChanged(Partitioning.partitionOf(key, configurations.partitions()));
    for (Request request : requests) {
      if (request.endNanos() - request.startNanos() > BackInTime.LIMIT.toNanos()) {
        overdue.add(request);
      }
      if (request.startNanos() >= from
          && request.startNanos() < to
          && schema.method(request.op()).write()) {
        long wait = request.endNanos() - request.startNanos();
        if (!touched) {
          untouchedMicros.recordValue(wait / 1000);
        }
        if (wait > SLOW_NANOS || request.outcome() != Outcome.OK) {
          lastSlowEnd = Math.max(lastSlowEnd, request.endNanos());
        }
      }
    }
  }
}
