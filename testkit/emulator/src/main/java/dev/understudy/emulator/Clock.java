package dev.understudy.emulator;

import java.time.Duration;

/** One machine's clocks. */
public final class Clock {
  /** 2030-01-01, when every world begins. */
  public static final long EPOCH_MILLIS = 1_893_456_000_000L;

  private final Shard shard;
  private long monotonicOffset;
  private long wallOffset = EPOCH_MILLIS * 1_000_000;
  private long driftSince;
  private double drift;
  private boolean runsOn;

  Clock(Shard shard) {
    this.shard = shard;
  }

  /** Makes both clocks run fast, or slow if negative, by this many parts in a million. */
  public void drift(long ppm) {
    if (ppm <= -1_000_000) {
      throw new IllegalArgumentException("a clock cannot stop or run backwards");
    }
    monotonicOffset += drifted();
    wallOffset += drifted();
    driftSince = shard.now;
    drift = ppm / 1e6;
  }

  /** Moves the wall clock only. */
  public void jump(Duration by) {
    wallOffset += by.toNanos();
  }

  /** The monotonic clock. */
  public long nanos() {
    return shard.now + monotonicOffset + drifted();
  }

  long wallMillis() {
    return Math.floorDiv(shard.now + wallOffset + drifted(), 1_000_000);
  }

  /** Lets the monotonic clock run on through restarts, as that of Linux does within a boot. */
  public void runOn() {
    runsOn = true;
  }

  /** Readings of one life of a process say nothing about those of the next. */
  void restartAt(long nanos) {
    monotonicOffset += runsOn ? 0 : nanos - nanos();
  }

  /** The true time in which this clock advances by that much. */
  long trueNanos(long localNanos) {
    return drift == 0 ? localNanos : (long) Math.ceil(localNanos / (1 + drift));
  }

  private long drifted() {
    return (long) ((shard.now - driftSince) * drift);
  }
}
