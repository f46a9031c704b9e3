package dev.understudy.node.link;

/**
 * For what share of recent time one peer's acks were late, in any stream. A peer that makes a habit
 * of it would be taken back between two pauses, only to hold writes up at the next.
 */
public final class Lateness {
  private static final double MEMORY_NANOS = 2e9;

  /** A habit begins at this share, and ends at the second. */
  private static final double HABITUAL_SHARE = 0.08;

  private static final double FORGIVEN_SHARE = 0.04;

  /** One pause is no habit, however long it is. Two in a row are. */
  private static final long MOST_COUNTED_NANOS = 120_000_000L;

  private double share;
  private boolean isHabit;
  private long countedUntilNanos;
  private long quickestNanos = Long.MAX_VALUE;

  /** The least time that an ack has ever taken. A distant peer is not a slow one. */
  public long quickestNanos() {
    return quickestNanos;
  }

  public void onAck(long tookNanos) {
    quickestNanos = Math.min(quickestNanos, tookNanos);
  }

  /** Streams are late together, so each moment counts once. */
  public void onLateAck(long lateSinceNanos, long nowNanos) {
    long newNanos = nowNanos - Math.max(lateSinceNanos, countedUntilNanos);
    double left = shareAt(nowNanos);
    share = left + (double) Math.min(newNanos, MOST_COUNTED_NANOS) / MEMORY_NANOS;
    isHabit = share >= HABITUAL_SHARE || (isHabit && left >= FORGIVEN_SHARE);
    countedUntilNanos = nowNanos;
  }

  /** Where peers are about as late as each other, nothing is gained by doing without one. */
  public boolean isHabitBeside(Lateness other, long nowNanos) {
    isHabit = isHabit && shareAt(nowNanos) >= FORGIVEN_SHARE;
    return isHabit && shareAt(nowNanos) > 2 * other.shareAt(nowNanos);
  }

  private double shareAt(long nowNanos) {
    return share == 0
        ? 0
        : share * StrictMath.exp((double) (countedUntilNanos - nowNanos) / MEMORY_NANOS);
  }
}
