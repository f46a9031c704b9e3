package dev.understudy.state.calls;

/**
 * What one call of a service may take.
 *
 * @param readBytes the keys and values that it may read, since it may keep them all. A loop's open
 *     results and uncommitted changes together may take as much again.
 */
public record CallLimits(long timeNanos, long readBytes) {
  public static final CallLimits DEFAULTS = new CallLimits(5_000_000_000L, 128 << 20);

  /** For a debugger. */
  public static final CallLimits NO_TIME_LIMIT = new CallLimits(Long.MAX_VALUE, DEFAULTS.readBytes);

  public CallLimits {
    if (timeNanos < 100_000_000 || readBytes < 1 << 20) {
      throw new IllegalArgumentException("a call must be allowed at least 100 ms and 1 MiB");
    }
  }
}
