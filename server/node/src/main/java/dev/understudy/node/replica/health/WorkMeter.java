package dev.understudy.node.replica.health;

import dev.understudy.node.link.NodeClock;
import dev.understudy.node.replica.protocol.Primary;

/**
 * What a node's primaries have lately cost it: each by itself, and all together. Sums halve in each
 * period, but only when they are next used, so an idle primary is never visited.
 */
public final class WorkMeter {
  /** What the loop and the worker take for a call that is too short to be timed. */
  private static final long CALL_NANOS = 15_000;

  private static final long PERIOD_NANOS = 250_000_000L;

  /** Moving the rest would hardly shorten the queue of a primary with this share. */
  private static final double NEARLY_ALL = 0.8;

  public final CallWaits waits = new CallWaits();
  public final WriteAges ages = new WriteAges();

  private final NodeClock clock;
  private final Sum all = new Sum();
  private Sum heaviest = new Sum();

  /** Work that counts for less as it ages. */
  public static final class Sum {
    private long nanos;

    /** The time of its long calls, including what has not been counted. */
    private long timedNanos;

    private long period;

    private long in(long newPeriod) {
      long halvings = Math.min(Long.SIZE - 1, newPeriod - period);
      nanos >>= halvings;
      timedNanos >>= halvings;
      period = newPeriod;
      return nanos;
    }
  }

  public WorkMeter(NodeClock clock) {
    this.clock = clock;
  }

  public void onCall(Primary primary) {
    add(primary, CALL_NANOS);
  }

  /**
   * Any call is long if the machine stops during it. So one counts only as far as its partition has
   * lately had others.
   */
  public void onLongCall(Primary primary, long nanos) {
    primary.work.in(clock.turnNanos() / PERIOD_NANOS);
    add(primary, Math.min(nanos, primary.work.timedNanos));
    primary.work.timedNanos += nanos;
  }

  /** Whether one primary has nearly all the work. Its queue is its own, wherever it is led. */
  public boolean isDominated() {
    long period = clock.turnNanos() / PERIOD_NANOS;
    return (double) heaviest.in(period) > NEARLY_ALL * (double) all.in(period);
  }

  private void add(Primary primary, long nanos) {
    long period = clock.turnNanos() / PERIOD_NANOS;
    primary.work.nanos = primary.work.in(period) + nanos;
    all.nanos = all.in(period) + nanos;
    if (primary.work.nanos > all.nanos / 2) {
      heaviest = primary.work;
    }
  }

  /** Its work leaves with it. */
  public void onResigned(Primary primary) {
    add(primary, -primary.work.in(clock.turnNanos() / PERIOD_NANOS));
  }

  public long microsPerSecond() {
    return rateOf(all);
  }

  public long microsPerSecond(Primary primary) {
    return rateOf(primary.work);
  }

  /** The earlier periods add up to one. */
  private long rateOf(Sum sum) {
    long now = clock.turnNanos();
    long spanMicros = (PERIOD_NANOS + now % PERIOD_NANOS) / 1000;
    return Math.max(0, sum.in(now / PERIOD_NANOS)) * 1000 / spanMicros;
  }
}
