package dev.understudy.node.link;

import org.jspecify.annotations.Nullable;

/**
 * How long one peer's acks take, in any stream, and for what share of recent time they were late. A
 * peer that makes a habit of it would be taken back between two pauses, only to hold writes up at
 * the next.
 */
public final class Lateness {
  private static final double HABIT_MEMORY_NANOS = 2e9;
  private static final double USUAL_MEMORY_NANOS = 1e9;

  /** A habit begins at this share, and ends at the second. */
  private static final double HABITUAL_SHARE = 0.08;

  private static final double FORGIVEN_SHARE = 0.04;

  /** One pause is no habit, however long it is. Two in a row are. */
  private static final long MOST_COUNTED_NANOS = 120_000_000L;

  /** The slowest acks of a healthy node take about this many times the usual, at any load. */
  private static final int TAIL_FACTOR = 5;

  private static final long MARGIN_NANOS = 10_000_000;

  /** Equal nodes at their peak differ by less than this factor and the margin. */
  private static final double SLOW_FACTOR = 3;

  private static final double RECOVERED_FACTOR = 2;

  /** An excuse grows by at most this part of the time, so a pause's backlog excuses little. */
  private static final int EXCUSE_DIVISOR = 16;

  private long excusedNanos;
  private double share;
  private boolean isHabit;
  private long countedUntilNanos;
  private long quickestNanos = Long.MAX_VALUE;
  private double usualNanos;
  private double othersNanos;
  private boolean isSlow;
  private long ackedNanos;

  /** The least time that an ack has ever taken. A distant peer is not a slow one. */
  public long quickestNanos() {
    return quickestNanos == Long.MAX_VALUE ? 0 : quickestNanos;
  }

  public long usualNanos() {
    return (long) usualNanos;
  }

  /** What writes wait for this peer now and then anyway, so that no other is late within it. */
  public long tailNanos() {
    return (long) (TAIL_FACTOR * usualNanos) + MARGIN_NANOS;
  }

  /** The queue that stands at the peer. Leading less shortens that, where being left out cannot. */
  public long excusedNanos() {
    return excusedNanos;
  }

  void excuse(PeerMessage.@Nullable Load told, long elapsedNanos) {
    long queueNanos = told == null || told.primaries() == 0 ? 0 : 1000 * told.queueMicros();
    excusedNanos = Math.min(queueNanos, excusedNanos + elapsedNanos / EXCUSE_DIVISOR);
  }

  /** Takes an ack, and what those of that stream's other follower usually take, or 0. */
  public void onAck(long tookNanos, long otherNanos, long nowNanos) {
    if (quickestNanos == Long.MAX_VALUE) {
      usualNanos = (double) tookNanos;
      othersNanos = usualNanos;
    }
    quickestNanos = Math.min(quickestNanos, tookNanos);
    // A pause counts for no more than the tail, in its length and in its weight.
    long tailNanos = tailNanos();
    double weight =
        Math.min(1, (double) Math.min(nowNanos - ackedNanos, tailNanos) / USUAL_MEMORY_NANOS);
    usualNanos += weight * ((double) Math.min(tookNanos, tailNanos) - usualNanos);
    othersNanos +=
        weight
            * ((otherNanos == 0 ? usualNanos : (double) (otherNanos + excusedNanos)) - othersNanos);
    ackedNanos = nowNanos;
    double factor = isSlow ? RECOVERED_FACTOR : SLOW_FACTOR;
    isSlow = usualNanos > factor * othersNanos + (double) (quickestNanos + MARGIN_NANOS);
  }

  /** Streams are late together, so each moment counts once. */
  public void onLateAck(long lateSinceNanos, long nowNanos) {
    long newNanos = nowNanos - Math.max(lateSinceNanos, countedUntilNanos);
    double left = shareAt(nowNanos);
    share = left + (double) Math.min(newNanos, MOST_COUNTED_NANOS) / HABIT_MEMORY_NANOS;
    isHabit = share >= HABITUAL_SHARE || (isHabit && left >= FORGIVEN_SHARE);
    countedUntilNanos = nowNanos;
  }

  boolean isHabit(long nowNanos) {
    isHabit = isHabit && shareAt(nowNanos) >= FORGIVEN_SHARE;
    return isHabit || (isSlow && (double) (nowNanos - ackedNanos) < HABIT_MEMORY_NANOS);
  }

  private double shareAt(long nowNanos) {
    return share == 0
        ? 0
        : share * StrictMath.exp((double) (countedUntilNanos - nowNanos) / HABIT_MEMORY_NANOS);
  }
}
