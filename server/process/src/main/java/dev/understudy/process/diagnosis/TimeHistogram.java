package dev.understudy.process.diagnosis;

import dev.understudy.process.web.Metrics;

/** Counts times in the buckets that all of a node's histograms have. */
public final class TimeHistogram {
  private static final double[] BOUNDS_SECONDS = {
    0.00025,
    0.0005,
    0.001,
    0.0025,
    0.005,
    0.01,
    0.02,
    0.05,
    0.1,
    0.25,
    0.5,
    1,
    2.5,
    10,
    Double.POSITIVE_INFINITY
  };

  private final long[] buckets = new long[BOUNDS_SECONDS.length];
  private double sumSeconds;

  public void add(long nanos) {
    double seconds = nanos / 1e9;
    int bucket = 0;
    while (seconds > BOUNDS_SECONDS[bucket]) {
      bucket++;
    }
    buckets[bucket]++;
    sumSeconds += seconds;
  }

  public void measure(Metrics.Series series, String name, String help) {
    series.histogram(name, help, BOUNDS_SECONDS, buckets, sumSeconds);
  }
}
