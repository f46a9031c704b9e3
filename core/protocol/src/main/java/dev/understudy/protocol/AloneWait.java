package dev.understudy.protocol;

/** How long a write waits for a second machine before its partition goes on alone (rule 1). */
public final class AloneWait {
  /**
   * Outlasts a staggered restart, and leaves time within P4's limit for the failure to be found.
   */
  public static final long USUAL_NANOS = 8_000_000_000L;

  /** P4's limit has room for syncs of this length beside the usual wait. */
  private static final long QUICK_SYNC_NANOS = 100_000_000L;

  /** A start, the appointment, the proposal and the write itself. */
  private static final int SYNCS_IN_A_ROW = 12;

  private AloneWait() {}

  /** The wait where a sync takes that long. */
  public static long nanos(long syncNanos) {
    long lostNanos = SYNCS_IN_A_ROW * Math.max(0, syncNanos - QUICK_SYNC_NANOS);
    return Math.max(0, USUAL_NANOS - lostNanos);
  }
}
