package dev.understudy.env;

/** Adds up the time for which a thread has work. That thread runs it, and any other may read it. */
public final class Stopwatch {
  /** The total; or while it runs, the total less the time of the start, which is negative. */
  private volatile long state;

  public void start(long nowNanos) {
    long known = state;
    state = known < 0 ? known : known - nowNanos;
  }

  public void stop(long nowNanos) {
    state = totalNanos(nowNanos);
  }

  public long totalNanos(long nowNanos) {
    long known = state;
    return known < 0 ? known + nowNanos : known;
  }
}
