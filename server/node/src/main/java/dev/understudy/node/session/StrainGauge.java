package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.protocol.report.Strain;
import dev.understudy.protocol.report.Strain.Level;
import java.util.Arrays;

/**
 * Judges a node by how busy its busiest thread is, and by whether work queues up. Neither will do
 * alone: a thread that is always busy may just be making small batches, and answers may be late
 * because of the network.
 */
final class StrainGauge {
  private static final double MOMENT_NANOS = 200e6;
  private static final double WHILE_NANOS = 1500e6;
  private static final double BUSY_SHARE = 0.85;
  private static final double SATURATED_SHARE = 0.92;

  /** A loop that never rests leaves its queue in its clients' sockets. */
  private static final double RESTLESS_SHARE = 0.99;

  /** A worker that is so busy for a while has calls waiting, even with little to apply. */
  private static final double FLAT_OUT_SHARE = 0.96;

  /** Any busy loop has a long turn now and then. */
  private static final long BEHIND_FOR_NANOS = 150_000_000;

  /** Both leave time to work off what a pause of the collector or of the host has left. */
  private static final long SATURATED_FOR_NANOS = 400_000_000;

  private static final long HOLDS_UP_FOR_NANOS = 400_000_000;

  private final Environment env;
  private final Shares moment = new Shares(MOMENT_NANOS);
  private final Shares lately = new Shares(WHILE_NANOS);
  private long[] busyNanos = {};
  private long sampledNanos;
  private long saturatedSinceNanos = Long.MAX_VALUE;
  private long holdsUpSinceNanos = Long.MAX_VALUE;
  private Strain strain = new Strain(0, Level.CALM);

  StrainGauge(Environment env) {
    this.env = env;
  }

  Strain strain() {
    return strain;
  }

  void sample(boolean behind, boolean holdsUp) {
    long now = env.nanos();
    long[] totals = env.busyNanos();
    boolean flatOut = moment.add(totals, now) >= SATURATED_SHARE;
    double share = lately.add(totals, now);
    boolean restless =
        busyNanos.length > 0
            && (double) (totals[0] - busyNanos[0])
                >= RESTLESS_SHARE * (double) (now - sampledNanos);
    busyNanos = totals;
    sampledNanos = now;
    boolean saturated = restless || (flatOut && (behind || holdsUp || share >= FLAT_OUT_SHARE));
    saturatedSinceNanos = saturated ? Math.min(saturatedSinceNanos, now) : Long.MAX_VALUE;
    if (!flatOut || holdsUp) {
      holdsUpSinceNanos = flatOut ? Math.min(holdsUpSinceNanos, now) : Long.MAX_VALUE;
    }
    Level level = share >= BUSY_SHARE ? Level.BUSY : Level.CALM;
    if (holdsUp && now - holdsUpSinceNanos >= HOLDS_UP_FOR_NANOS) {
      level = Level.HOLDS_UP;
    } else if (now - saturatedSinceNanos >= SATURATED_FOR_NANOS) {
      level = Level.SATURATED;
    } else if (now - saturatedSinceNanos >= BEHIND_FOR_NANOS) {
      level = Level.BEHIND;
    }
    strain = new Strain((int) Math.round(100 * share), level);
  }

  /** Each thread's share of the time with work, smoothed. */
  private final class Shares {
    private final double smoothingNanos;
    private double[] shares = {};

    Shares(double smoothingNanos) {
      this.smoothingNanos = smoothingNanos;
    }

    /** Returns the highest. */
    double add(long[] totals, long now) {
      double elapsed = (double) Math.max(1, now - sampledNanos);
      double weight = Math.min(1, elapsed / smoothingNanos);
      shares = shares.length == totals.length ? shares : Arrays.copyOf(shares, totals.length);
      double most = 0;
      for (int thread = 0; thread < busyNanos.length; thread++) {
        double share = Math.min(1, (double) (totals[thread] - busyNanos[thread]) / elapsed);
        shares[thread] += weight * (share - shares[thread]);
        most = Math.max(most, shares[thread]);
      }
      return most;
    }
  }
}
