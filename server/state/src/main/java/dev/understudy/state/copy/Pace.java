package dev.understudy.state.copy;

import dev.understudy.env.Environment;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rate that a node's copies may have in each direction. It rises while the tail of live write
 * latency stays near what it is without copies, and falls when it does not.
 */
final class Pace {
  private static final long WINDOW_NANOS = 100_000_000;

  /** A window ends after this long even with few writes. */
  private static final long LONGEST_WINDOW_NANOS = 500_000_000;

  private static final int WINDOW_WRITES = 128;
  private static final int FEWEST_WRITES = 8;

  /** The tail is the latency that one write in this many exceeds. */
  private static final int TAIL = 32;

  private static final double TOLERANCE = 1.5;

  /** Any copy stretches a lightly loaded node's tail, and below this a missing replica is worse. */
  private static final long HARMLESS_NANOS = 8_000_000;

  private static final long LEAST_SPARE_NANOS = 1_000_000;

  private static final double RISE = 1.1;
  private static final double FALL = 0.85;

  /** A rate that is not used fades over this long, so the gap between two copies costs little. */
  private static final double FADE_NANOS = 5e9;

  /** The baseline comes from this many windows in which copies were at most at their floor. */
  private static final int QUIET_WINDOWS = 7;

  /**
   * The baseline rises slowly. Copies begin just when a failover or a receiver's cold start makes
   * writes slow, and a baseline from those seconds would excuse anything.
   */
  private static final double BASELINE_RISE_NANOS = 30e9;

  private static final double BASELINE_FALL_NANOS = 3e9;

  /** Latencies are counted in units of 2^14 ns, in 16 buckets to a doubling. */
  private static final int UNIT_BITS = 14;

  private static final int STEP_BITS = 4;
  private static final int BUCKETS = 14 << STEP_BITS;

  /** As long as writes wait for a second copy, before they go on with one. */
  private static final long HURRY_NANOS = 8_000_000_000L;

  private final Environment env;
  private final CopySettings settings;
  private final double floor;
  private final double cap;
  private final long[] quietTails = new long[QUIET_WINDOWS];
  private int @Nullable [] counts;
  private int quietWindows;
  private int writes;
  private long windowStartNanos;
  private boolean wasHigh;
  private long sentBytes;
  private long receivedBytes;
  private double rate;
  private double receivedPerSecond;
  private double baselineNanos;
  private long hurriedUntilNanos = Long.MIN_VALUE;

  /** Until a copy first hurts, the rate climbs quickly. */
  private boolean probing = true;

  Pace(Environment env, CopySettings settings) {
    this.env = env;
    this.settings = settings;
    cap = (double) settings.maxBytesPerSecond();
    floor = Math.min(cap, (double) settings.floorBytesPerSecond());
    rate = settings.paced() ? floor : cap;
    windowStartNanos = env.nanos();
  }

  void observe(long nanos) {
    if (counts == null) {
      counts = new int[BUCKETS];
    }
    counts[bucketOf(nanos)]++;
    if (++writes % WINDOW_WRITES == 0) {
      review(env.nanos());
    }
  }

  /**
   * Writes wait for a copy, which is worse than a long tail. The windows still bound its queues.
   */
  void hurry() {
    hurriedUntilNanos = env.nanos() + HURRY_NANOS;
  }

  /** The best rate of the last seconds. */
  double receivedPerSecond() {
    review(env.nanos());
    return receivedPerSecond;
  }

  /** How long a live write may queue behind copies in the network. It crosses that twice. */
  long spareNanos() {
    return Math.max(LEAST_SPARE_NANOS, (long) (baselineNanos * (TOLERANCE - 1) / 2));
  }

  /** Accounts for bytes, and says how much time they take at the present rate. */
  long charge(boolean sent, int bytes, long now) {
    review(now);
    if (sent) {
      sentBytes += bytes;
    } else {
      receivedBytes += bytes;
    }
    return (long) (bytes * 1e9 / (now < hurriedUntilNanos ? cap : rate));
  }

  private void review(long now) {
    long elapsed = now - windowStartNanos;
    if (elapsed < (writes >= WINDOW_WRITES || writes == 0 ? WINDOW_NANOS : LONGEST_WINDOW_NANOS)) {
      return;
    }
    receivedPerSecond =
        Math.max(receivedBytes * 1e9 / elapsed, receivedPerSecond * (1 - elapsed / FADE_NANOS));
    if (settings.paced()) {
      adjust(Math.max(sentBytes, receivedBytes) * 1e9 / elapsed, elapsed);
    }
    if (counts != null) {
      Arrays.fill(counts, 0);
    }
    writes = 0;
    sentBytes = 0;
    receivedBytes = 0;
    windowStartNanos = now;
  }

  private void adjust(double achieved, long elapsedNanos) {
    double next = rate * 2;
    if (writes >= FEWEST_WRITES) {
      long tail = tailNanos();
      // What remains at the floor is not the copies' doing, so a change of load moves the baseline.
      if (achieved <= floor * RISE || quietWindows == 0) {
        quietTails[quietWindows++ % QUIET_WINDOWS] = tail;
        followQuietTail(elapsedNanos);
      }
      boolean high = tail > Math.max(HARMLESS_NANOS, baselineNanos * TOLERANCE);
      boolean hurts = high && wasHigh && achieved > 2 * floor;
      probing = achieved == 0 || (probing && !hurts);
      if (high) {
        // One bad window is as likely to be a collection or a neighbour, so the rate only holds.
        next = wasHigh ? Math.max(rate / 2, Math.min(rate, achieved) * FALL) : rate;
      } else {
        next = rate * (probing ? RISE * RISE * RISE : RISE);
      }
      wasHigh = high;
    }
    // A rate far above what was used has not been tried.
    double tried = Math.max(2 * achieved, rate * Math.max(0, 1 - elapsedNanos / FADE_NANOS));
    rate = Math.min(cap, Math.max(floor, Math.min(next, tried)));
  }

  private void followQuietTail(long elapsedNanos) {
    double highest = baselineNanos * (1 + elapsedNanos / BASELINE_RISE_NANOS);
    double lowest = baselineNanos / (1 + elapsedNanos / BASELINE_FALL_NANOS);
    double tail = (double) quietTailNanos();
    baselineNanos =
        quietWindows <= QUIET_WINDOWS ? tail : Math.max(lowest, Math.min(highest, tail));
  }

  /** A high tail among the quiet windows, but not so high that a failover or two could set it. */
  private long quietTailNanos() {
    long[] tails = Arrays.copyOf(quietTails, Math.min(quietWindows, QUIET_WINDOWS));
    Arrays.sort(tails);
    long median = tails[(tails.length - 1) / 2];
    return Math.min(tails[Math.max(0, tails.length - 2)], median * 3 / 2);
  }

  private long tailNanos() {
    int[] histogram = Objects.requireNonNull(counts);
    int bucket = BUCKETS - 1;
    for (int above = histogram[bucket]; above <= writes / TAIL; above += histogram[bucket]) {
      bucket--;
    }
    int doublings = Math.max(0, (bucket >> STEP_BITS) - 1);
    return (long) (bucket + 1 - (doublings << STEP_BITS)) << doublings << UNIT_BITS;
  }

  private static int bucketOf(long nanos) {
    long units = Math.max(0, nanos) >> UNIT_BITS;
    int doublings = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(units) - STEP_BITS - 1);
    return (int) Math.min(BUCKETS - 1, (doublings << STEP_BITS) + (units >> doublings));
  }
}
