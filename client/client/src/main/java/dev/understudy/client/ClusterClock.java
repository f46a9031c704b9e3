package dev.understudy.client;

import java.util.Arrays;

/**
 * The cluster's wall time, carried forward by the monotonic clock. The client's own wall clock is
 * never read, so it can be wrong without harm.
 */
final class ClusterClock {
  private static final long SAMPLE_EVERY_NANOS = 10_000_000_000L;

  /** A longer step back is one of the cluster's time, and no error of a sample. */
  private static final long LONGEST_HALT_MILLIS = 1000;

  private final long[] offsets = new long[5];
  private final long[] sampledNanos = new long[offsets.length];
  private int samples;
  private int requests;
  private long offsetMillis;
  private long reachedMillis = Long.MIN_VALUE;
  private long nextSampleNanos;
  private long beyondHorizonsMillis;
  private long staleAfterMillis = Long.MAX_VALUE;

  long millis(long now) {
    return Math.max(reachedMillis, now / 1_000_000 + offsetMillis);
  }

  /** The time of an earlier moment, as it is now known. */
  long millisAt(long thenNanos, long now) {
    return millis(now) - (now - thenNanos) / 1_000_000;
  }

  /** It halts in place of going back, since an erasure tells earlier writes by their ids' dates. */
  private void setOffset(long millis, long now) {
    long beforeMillis = millis(now);
    offsetMillis = millis;
    long backMillis = beforeMillis - (now / 1_000_000 + millis);
    reachedMillis = backMillis <= LONGEST_HALT_MILLIS ? beforeMillis : Long.MIN_VALUE;
  }

  /** For how long the time may have been carried forward. */
  long ageNanos(long now) {
    return now - sampledNanos[samples < offsets.length ? 0 : samples % offsets.length];
  }

  /** The time for an id that cannot be dated again. */
  long millisBeyondHorizons(long now) {
    return Math.max(millis(now), beyondHorizonsMillis);
  }

  /** A partition takes no id up to that time, which is ahead if the clocks have been put back. */
  void onHorizon(long horizonMillis, long now) {
    long windowMillis = millis(now) - horizonMillis;
    staleAfterMillis = windowMillis > 0 ? windowMillis / 2 : Long.MAX_VALUE;
    beyondHorizonsMillis = Math.max(beyondHorizonsMillis, horizonMillis + 1);
  }

  /** Whether an id of that time may well expire on its way, to judge by the last that did. */
  boolean isStale(long issuedMillis, long now) {
    return millis(now) - issuedMillis > staleAfterMillis;
  }

  /** A manager speaks only for its own clock, so it counts until a node has spoken. */
  void onManagerTime(long wallMillis, long now) {
    if (samples == 0) {
      sampledNanos[0] = now;
      setOffset(wallMillis - now / 1_000_000, now);
    }
  }

  void onNodeTime(long wallMillis, long now) {
    sampledNanos[samples % offsets.length] = now;
    offsets[samples % offsets.length] = wallMillis - now / 1_000_000;
    samples = samples == 2 * offsets.length - 1 ? offsets.length : samples + 1;
    long[] sorted = Arrays.copyOf(offsets, Math.min(samples, offsets.length));
    Arrays.sort(sorted);
    // Of two middle values the later is safer: an id from the future is only kept for longer.
    setOffset(sorted[sorted.length / 2], now);
  }

  /** Whether to ask a node for the time now: with the first few calls, and then seldom. */
  boolean takeTurnToSample(long now) {
    if (requests >= offsets.length && now < nextSampleNanos) {
      return false;
    }
    requests = Math.min(requests + 1, offsets.length);
    nextSampleNanos = now + SAMPLE_EVERY_NANOS;
    return true;
  }

  /** Starts afresh, since a partition found a new id too old. */
  void distrust() {
    samples = 0;
    requests = 0;
  }
}
