package dev.understudy.protocol;

import java.util.List;
import java.util.stream.IntStream;

/** How many times fell into each bucket. Those that are missing at the end are empty. */
public record TimeCounts(List<Long> counts) {
  public static final TimeCounts NONE = new TimeCounts(List.of());

  /** Reports name the buckets by their places, so these cannot change. */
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

  /** The longest time in each bucket. */
  public static double[] boundsSeconds() {
    return BOUNDS_SECONDS.clone();
  }

  public static int bucketOf(double seconds) {
    int bucket = 0;
    while (seconds > BOUNDS_SECONDS[bucket]) {
      bucket++;
    }
    return bucket;
  }

  public TimeCounts plus(TimeCounts other) {
    return add(other, 1);
  }

  public TimeCounts minus(TimeCounts other) {
    return add(other, -1);
  }

  private TimeCounts add(TimeCounts other, int sign) {
    return new TimeCounts(
        IntStream.range(0, BOUNDS_SECONDS.length)
            .mapToObj(bucket -> in(bucket) + sign * other.in(bucket))
            .toList());
  }

  private long in(int bucket) {
    return bucket < counts.size() ? counts.get(bucket) : 0;
  }

  public long total() {
    return counts.stream().mapToLong(Long::longValue).sum();
  }

  /** It takes times to be even within a bucket. Beyond the last bound it gives that bound. */
  public double p99Millis() {
    double left = 0.99 * total();
    double lower = 0;
    for (int bucket = 0; bucket < BOUNDS_SECONDS.length - 1; bucket++) {
      if (left <= in(bucket)) {
        return 1e3 * (lower + (BOUNDS_SECONDS[bucket] - lower) * left / Math.max(1, in(bucket)));
      }
      left -= in(bucket);
      lower = BOUNDS_SECONDS[bucket];
    }
    return 1e3 * lower;
  }
}
