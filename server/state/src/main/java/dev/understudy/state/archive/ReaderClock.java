package dev.understudy.state.archive;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Standby;
import org.jspecify.annotations.Nullable;

/** The time of a reader of logs. */
public interface ReaderClock {
  long millis();

  /** A node has just answered the question that was asked then. */
  default void onPolled(PollTime time) {}

  /**
   * Several of the cluster's clocks showed that time, at some moment since those nanos. Returns by
   * how much that has moved this one.
   */
  default long onAgreedTime(long clusterMillis, long askedNanos) {
    return 0;
  }

  /**
   * The machine's clock, which yields to a time that the cluster has agreed on. It does not follow
   * a jump of that time, and so stays a witness of it.
   */
  final class OfMachine implements ReaderClock {

    private final Environment env;
    private volatile long errorMillis;

    /** By how much the time that it last accepted was ahead of the monotonic clock. */
    private @Nullable Long acceptedOffsetMillis;

    public OfMachine(Environment env) {
      this.env = env;
    }

    @Override
    public long millis() {
      return env.wallMillis() - errorMillis;
    }

    @Override
    public long onAgreedTime(long clusterMillis, long askedNanos) {
      long now = env.nanos();
      long offsetMillis = clusterMillis - now / 1_000_000;
      long aheadMillis = env.wallMillis() - clusterMillis;
      boolean hasJumped =
          acceptedOffsetMillis != null && !isSmall(offsetMillis - acceptedOffsetMillis);
      if ((now - askedNanos) / 1_000_000 > Standby.MOST_SKEW_MILLIS / 2
          || (hasJumped && !isSmall(aheadMillis))) {
        return 0;
      }
      long before = errorMillis;
      acceptedOffsetMillis = offsetMillis;
      errorMillis = isSmall(aheadMillis) ? 0 : aheadMillis;
      return before - errorMillis;
    }

    private static boolean isSmall(long millis) {
      return Math.abs(millis) <= Standby.MOST_SKEW_MILLIS;
    }
  }
}
