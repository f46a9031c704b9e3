package dev.understudy.process.diagnosis;

import dev.understudy.process.web.Metrics;
import dev.understudy.protocol.TimeCounts;
import java.util.Arrays;

/** Counts times in the buckets that all of a node's histograms have. */
public final class TimeHistogram {
  private static final double[] BOUNDS_SECONDS = TimeCounts.boundsSeconds();

  private final long[] buckets = new long[BOUNDS_SECONDS.length];
  private double sumSeconds;
  private TimeCounts taken = TimeCounts.NONE;

  public void add(long nanos) {
    double seconds = nanos / 1e9;
    buckets[TimeCounts.bucketOf(seconds)]++;
    sumSeconds += seconds;
  }

  /** Those that were added since the last call. */
  public TimeCounts takeNew() {
    TimeCounts before = taken;
    taken = new TimeCounts(Arrays.stream(buckets).boxed().toList());
    return taken.minus(before);
  }

  public void measure(Metrics.Series series, String name, String help) {
    series.histogram(name, help, BOUNDS_SECONDS, buckets, sumSeconds);
  }
}
