package dev.understudy.process.web;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** One scrape, which each loop adds to. Nothing is kept or counted between scrapes. */
public final class Metrics {
  private static final String PREFIX = "understudy_";

  private final Map<String, GaugeSnapshot.Builder> gauges = new TreeMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new TreeMap<>();
  private final Map<String, HistogramSnapshot.Builder> histograms = new TreeMap<>();

  /** Adds values that share their labels. */
  public final class Series {
    private final Labels labels;

    private Series(Labels labels) {
      this.labels = labels;
    }

    public Series gauge(String name, String help, Number value) {
      synchronized (Metrics.this) {
        gauges
            .computeIfAbsent(name, absent -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
            .dataPoint(
                GaugeDataPointSnapshot.builder().labels(labels).value(value.doubleValue()).build());
      }
      return this;
    }

    public Series counter(String name, String help, Number value) {
      synchronized (Metrics.this) {
        counters
            .computeIfAbsent(
                name, absent -> CounterSnapshot.builder().name(PREFIX + name).help(help))
            .dataPoint(
                CounterDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.doubleValue())
                    .build());
      }
      return this;
    }

    /** Each count is of the values above the previous bound, up to its own. */
    public Series histogram(String name, String help, double[] bounds, long[] counts, double sum) {
      synchronized (Metrics.this) {
        histograms
            .computeIfAbsent(
                name, absent -> HistogramSnapshot.builder().name(PREFIX + name).help(help))
            .dataPoint(
                HistogramDataPointSnapshot.builder()
                    .labels(labels)
                    .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, counts))
                    .sum(sum)
                    .build());
      }
      return this;
    }
  }

  public Series labelled(String... namesAndValues) {
    return new Series(Labels.of(namesAndValues));
  }

  /** Adds the JVM's own figures. */
  public Metrics withProcess() {
    Runtime jvm = Runtime.getRuntime();
    long cpuNanos =
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    long gcMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            // Shenandoah and ZGC also report their concurrent cycles.
            .filter(each -> !each.getName().endsWith("Cycles"))
            .mapToLong(each -> each.getCollectionTime())
            .sum();
    labelled()
        .gauge("heap_used_bytes", "Heap in use.", jvm.totalMemory() - jvm.freeMemory())
        .gauge("heap_limit_bytes", "The most heap that may be used.", jvm.maxMemory())
        .counter("cpu_seconds", "CPU time of the process.", cpuNanos / 1e9)
        .counter("gc_seconds", "Time paused to collect garbage.", gcMillis / 1e3);
    return this;
  }

  public synchronized Response toResponse() {
    MetricSnapshots.Builder all = MetricSnapshots.builder();
    gauges.values().forEach(each -> all.metricSnapshot(each.build()));
    counters.values().forEach(each -> all.metricSnapshot(each.build()));
    histograms.values().forEach(each -> all.metricSnapshot(each.build()));
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, all.build());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return new Response(
        200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toString(StandardCharsets.UTF_8));
  }
}
