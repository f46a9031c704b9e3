package dev.understudy.service.events;

/**
 * Remembers how far the cluster's time has lately stood behind its present course. Events of such a
 * moment are dated earlier than a reader would think who counts back from now.
 */
public final class ClockDips {
  /** It remembers for at least so long. */
  private static final long PERIOD_NANOS = 30_000_000_000L;

  /**
   * A longer step forward counts only as far as it undoes one back. A reader who counts forward
   * from the last time that it has heard is safe from the rest.
   */
  private static final long DEEPEST_MILLIS = 3000;

  private long periodBeganNanos;

  // How far the time was ahead of the monotonic clock, at least, in this period and the last.
  private long leastLeadMillis = Long.MAX_VALUE;
  private long formerLeastLeadMillis = Long.MAX_VALUE;

  // How far it was ahead at most, and by how much it has fallen from there.
  private long mostLeadMillis = Long.MIN_VALUE;
  private long formerMostLeadMillis = Long.MIN_VALUE;
  private long fallMillis;
  private long formerFallMillis;

  public ClockDips(long nanos) {
    periodBeganNanos = nanos;
  }

  public void note(long millis, long nanos) {
    if (nanos - periodBeganNanos > PERIOD_NANOS) {
      periodBeganNanos = nanos;
      formerLeastLeadMillis = leastLeadMillis;
      leastLeadMillis = Long.MAX_VALUE;
      formerMostLeadMillis = mostLeadMillis;
      mostLeadMillis = Long.MIN_VALUE;
      formerFallMillis = fallMillis;
      fallMillis = 0;
    }
    long lead = leadOf(millis, nanos);
    leastLeadMillis = Math.min(leastLeadMillis, lead);
    mostLeadMillis = Math.max(mostLeadMillis, lead);
    fallMillis = Math.max(fallMillis, Math.max(mostLeadMillis, formerMostLeadMillis) - lead);
  }

  /** What that time would be if it had stayed in its deepest dip. */
  public long lowered(long millis, long nanos) {
    long lead = leadOf(millis, nanos);
    long least = Math.min(lead, Math.min(leastLeadMillis, formerLeastLeadMillis));
    return millis - Math.min(DEEPEST_MILLIS + Math.max(fallMillis, formerFallMillis), lead - least);
  }

  /** By how much earlier a reader must start who counts back so far from a lowered time. */
  public static long forgottenMillis(long agoNanos) {
    return agoNanos > PERIOD_NANOS ? DEEPEST_MILLIS : 0;
  }

  private static long leadOf(long millis, long nanos) {
    return millis - Math.floorDiv(nanos, 1_000_000);
  }
}
