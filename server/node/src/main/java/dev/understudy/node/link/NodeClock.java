package dev.understudy.node.link;

import dev.understudy.env.Environment;
import java.util.Arrays;

/** A node's notions of time beyond the monotonic clock. */
public final class NodeClock {
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final long LONG_PAUSE_NANOS = 500_000_000L;

  public final SteadyTime steady;

  private final Environment env;
  private long turnNanos;
  private long pausedNanos;
  private long lastTickNanos;
  private long lastLateNanos;
  private long laggingNanos;
  private long wakefulUntilNanos = Long.MAX_VALUE;
  private long wallOffsetMillis;

  public NodeClock(Environment env) {
    this.env = env;
    lastTickNanos = env.nanos();
    wallOffsetMillis = offsetOf(env.wallMillis(), lastTickNanos);
    steady = new SteadyTime(wallOffsetMillis, lastTickNanos / NANOS_PER_MILLI);
  }

  /** A reading shared by this turn's writes. It is too stale to check a lease against. */
  public long turnNanos() {
    if (turnNanos == 0) {
      turnNanos = env.nanos();
      env.atEndOfTurn(() -> turnNanos = 0);
    }
    return turnNanos;
  }

  /**
   * Monotonic time less this node's own pauses, as of the last tick. Patience with others is
   * measured on it, so a node that was frozen accuses no one when it wakes.
   */
  public long awakeNanos() {
    return lastTickNanos - pausedNanos;
  }

  /** The cluster's wall time, which one wrong clock cannot move. */
  public long wallMillis() {
    return turnNanos() / NANOS_PER_MILLI + wallOffsetMillis;
  }

  /** The {@link SteadyTime}, which is never after {@link #wallMillis}. */
  public long steadyMillis() {
    return turnNanos() / NANOS_PER_MILLI + steady.offsetMillis();
  }

  /** Notes a tick that was due after that interval. */
  public void onTick(long intervalNanos) {
    long now = env.nanos();
    long lateNanos = Math.max(0, now - lastTickNanos - 2 * intervalNanos);
    pausedNanos += lateNanos;
    laggingNanos = Math.min(lateNanos, lastLateNanos);
    lastLateNanos = lateNanos;
    lastTickNanos = now;
    wakefulUntilNanos = lateNanos > LONG_PAUSE_NANOS ? 0 : now + LONG_PAUSE_NANOS;
  }

  /** By how much both of the last two ticks were late. Load does that, and a freeze delays one. */
  long laggingNanos() {
    return laggingNanos;
  }

  /** Whether the node has been frozen, and has not had a tick's time to catch up. */
  public boolean justWoke() {
    return env.nanos() > wakefulUntilNanos;
  }

  /** Takes the median of this node's wall clock and its peers'. The last slot is for this node. */
  void agree(long[] offsets, int peers) {
    long own = offsetOf(env.wallMillis(), lastTickNanos);
    offsets[peers] = own;
    Arrays.sort(offsets, 0, peers + 1);
    long low = offsets[peers / 2];
    long high = offsets[(peers + 1) / 2];
    // With no majority, the clock that has not jumped is the better guess.
    boolean lowIsSteadier = Math.abs(low - wallOffsetMillis) < Math.abs(high - wallOffsetMillis);
    wallOffsetMillis = lowIsSteadier ? low : high;
    steady.onCompared(low, peers, lastTickNanos / NANOS_PER_MILLI);
  }

  static long offsetOf(long wallMillis, long nanos) {
    return wallMillis - nanos / NANOS_PER_MILLI;
  }
}
