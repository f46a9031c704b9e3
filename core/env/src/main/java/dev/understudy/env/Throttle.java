package dev.understudy.env;

/** Keeps a lasting trouble from filling the log. The times must be of one clock. */
public final class Throttle {
  private static final long ALARM_GAP_NANOS = 60 * Nanos.SECOND;

  private final long gapNanos;
  private long quietUntilNanos = Long.MIN_VALUE;

  private Throttle(long gapNanos) {
    this.gapNanos = gapNanos;
  }

  public static Throttle ofAlarms() {
    return new Throttle(ALARM_GAP_NANOS);
  }

  public static Throttle ofWarnings() {
    return new Throttle(Nanos.SECOND);
  }

  public boolean isQuiet(long nowNanos) {
    return nowNanos < quietUntilNanos;
  }

  /** Whether a line may be logged now. If so, the next must wait. */
  public boolean lets(long nowNanos) {
    if (isQuiet(nowNanos)) {
      return false;
    }
    quietUntilNanos = nowNanos + gapNanos;
    return true;
  }
}
