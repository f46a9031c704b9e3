package dev.understudy.protocol;

/**
 * Counts the milliseconds since a node greeted a client's connection. Deadlines travel in this
 * time, so a wait in a socket or in a paused node counts, and no two clocks have to agree.
 *
 * <p>The node's count is the true one. The client sets its own by each reading that it gets, and is
 * then behind by the time that the reading took to come. So a deadline errs on the early side.
 */
public final class ConnectionClock {
  /** Stands for no deadline on the wire, as {@link Long#MAX_VALUE} does in a process's own time. */
  public static final long NEVER = 0;

  private static final long NANOS_PER_MILLI = 1_000_000;

  /** Over thirty years, and far from an overflow in nanoseconds. */
  private static final long MOST_MILLIS = 1L << 40;

  private long zeroNanos;

  /** Takes a reading, which is 0 at the greeting. */
  public void set(long millis, long nowNanos) {
    zeroNanos = nowNanos - millis * NANOS_PER_MILLI;
  }

  /** Turns a time on this process's monotonic clock into one for the wire. */
  public long millisAt(long nanos) {
    return nanos == Long.MAX_VALUE ? NEVER : Math.max(1, (nanos - zeroNanos) / NANOS_PER_MILLI);
  }

  /** The reverse. */
  public long nanosAt(long millis) {
    return millis <= NEVER || millis > MOST_MILLIS
        ? Long.MAX_VALUE
        : zeroNanos + millis * NANOS_PER_MILLI;
  }
}
