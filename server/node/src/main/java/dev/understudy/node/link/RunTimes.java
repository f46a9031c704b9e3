package dev.understudy.node.link;

/**
 * Follows the median of the time that partitions take to run a write, with their waits for the
 * worker and for the store's reads. Each is sampled equally often, so a hot one counts for little.
 */
public final class RunTimes {
  public static final long SAMPLE_EVERY_NANOS = 250_000_000L;

  private static final long LEAST_STEP_NANOS = 100_000;

  private long medianNanos;
  private long unsampledNanos;

  public void add(long nanos) {
    long stepNanos = Math.max(LEAST_STEP_NANOS, medianNanos / 4);
    medianNanos += Math.max(-stepNanos, Math.min(stepNanos, nanos - medianNanos));
    unsampledNanos = 0;
  }

  /** It is forgotten once no write has run for a while. */
  long medianAfter(long elapsedNanos) {
    unsampledNanos += elapsedNanos;
    if (unsampledNanos > 2 * SAMPLE_EVERY_NANOS + medianNanos) {
      medianNanos = 0;
    }
    return medianNanos;
  }
}
