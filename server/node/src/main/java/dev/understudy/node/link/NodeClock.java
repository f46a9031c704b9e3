package dev.understudy.node.link;

import dev.understudy.env.Environment;
import dev.understudy.service.events.ClockDips;

/** A node's notions of time beyond the monotonic clock. */
public final class NodeClock {

  private static final long LONG_PAUSE_NANOS = 500_000_000L;

  public final ClusterTime cluster;

  private final Environment env;
  private final ClockDips dips;
  private long turnNanos;
  private long pausedNanos;
  private long lastTickNanos;
  private long lastLateNanos;
  private long laggingNanos;
  private long lateTickNanos;
  private long tickOverdueNanos = Long.MAX_VALUE;
  private long wakefulUntilNanos = Long.MAX_VALUE;

  /** Takes the offset of the time that an earlier process agreed on, or 0. */
  public NodeClock(Environment env, long recalledMicros) {
    this.env = env;
    lastTickNanos = env.nanos();
    dips = new ClockDips(lastTickNanos);
    cluster =
        new ClusterTime(
            ClockReading.between(env.wallMillis(), lastTickNanos, env.nanos()),
            lastTickNanos,
            recalledMicros);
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
    return cluster.millisAt(turnNanos());
  }

  /**
   * What most clocks have surely reached, and work falls due by. It is never after {@link
   * #wallMillis}.
   */
  public long steadyMillis() {
    return cluster.reachedMillisAt(turnNanos());
  }

  /** {@link #wallMillis}, or the earlier time while the clocks are split. */
  public long earlierMillis() {
    return cluster.undisputedMillisAt(turnNanos(), wallMillis());
  }

  /** {@link #earlierMillis}, or less if the time has lately stepped forward. */
  public long millisForReaders() {
    return Math.min(earlierMillis(), dips.lowered(wallMillis(), turnNanos()));
  }

  /** That time of a write, or the earlier one while the clocks are split. It is for a worker. */
  public long undisputedMillis(long wallMillis) {
    return cluster.undisputedMillisAt(env.workerNanos(), wallMillis);
  }

  /** Takes what the leading manager's clock showed a moment ago, or 0. */
  public void onManagerClock(long wallMillis) {
    if (wallMillis != 0) {
      long now = env.nanos();
      cluster.onManager(ClockReading.between(wallMillis, now, now));
    }
  }

  /** The same for another manager. */
  public void onFollowingManagerClock(int manager, long wallMillis) {
    long now = env.nanos();
    cluster.onFollowingManager(manager, ClockReading.between(wallMillis, now, now));
  }

  /** Notes a tick that was due after that interval. */
  public void onTick(long intervalNanos) {
    long now = env.nanos();
    long lateNanos = Math.max(0, now - lastTickNanos - 2 * intervalNanos);
    pausedNanos += lateNanos;
    laggingNanos = Math.min(lateNanos, lastLateNanos);
    lastLateNanos = lateNanos;
    lastTickNanos = now;
    lateTickNanos = lateNanos > 0 ? now : lateTickNanos;
    tickOverdueNanos = now + 2 * intervalNanos;
    wakefulUntilNanos = lateNanos > LONG_PAUSE_NANOS ? 0 : now + LONG_PAUSE_NANOS;
    readWallMillis();
    dips.note(cluster.millisAt(now), now);
  }

  /** Since when this node has run without a pause. */
  public long runsSinceNanos() {
    return turnNanos() > tickOverdueNanos ? turnNanos() : lateTickNanos;
  }

  /** By how much both of the last two ticks were late. Load does that, and a freeze delays one. */
  long laggingNanos() {
    return laggingNanos;
  }

  /** Whether the node has been frozen, and has not had a tick's time to catch up. */
  public boolean justWoke() {
    return env.nanos() > wakefulUntilNanos;
  }

  /** The machine's own clock. Afterwards {@link ClusterTime#news} corrects this very reading. */
  long readWallMillis() {
    long beforeNanos = env.nanos();
    long millis = env.wallMillis();
    cluster.onWallClock(ClockReading.between(millis, beforeNanos, env.nanos()), beforeNanos);
    return millis;
  }
}
