package dev.understudy.runtime;

import dev.understudy.env.Stopwatch;

/**
 * Decides whether a loop takes its turns on a beat. Otherwise turns shrink until they fill it, and
 * a call costs three times as much at a third of the peak as at the peak.
 *
 * <p>The beat would slow callers that wait for each answer, so the loop finds out: for a moment in
 * each second it does the opposite, and compares the rates of calls. That moment goes by the wall
 * clock, so that a call's client and nodes all try together. See journal/cost-of-a-turn.md.
 */
final class Gathering {
  private static final long ROUND_MILLIS = 1024;
  private static final long TRIAL_MILLIS = 48;

  /** For so long a trial's calls still have the pace of the time before. */
  private static final long SETTLING_MILLIS = 8;

  /** Between trials that keep slowing the callers. */
  private static final int MOST_ROUNDS = 16;

  // A loop with less to do, or with longer turns, has little to save. Half will do to go on.
  private static final double LEAST_BUSY_SHARE = 0.2;
  private static final double LEAST_TURNS_PER_SECOND = 3000;

  /** Of the calls that come without a beat. A trial errs by about as much as this leaves. */
  private static final double LEAST_KEPT_SHARE = 0.92;

  private enum Phase {
    USUAL,
    SETTLING,
    TRIAL
  }

  private record Pace(double callsPerSecond, boolean isWasteful) {}

  private final Stopwatch busy;
  private Phase phase = Phase.USUAL;
  private long trialMillis;
  private int roundsApart = 1;
  private boolean isChosen;
  private Pace usual = new Pace(0, false);

  /** It begins low, so that one lucky trial does not decide. */
  private double keptShare = 0.75;

  // Since the phase began.
  private long sinceNanos;
  private long busyBeforeNanos;
  private long calls;
  private long turns;

  Gathering(Stopwatch busy) {
    this.busy = busy;
  }

  void onCall() {
    calls++;
  }

  /** Whether the next turn is to wait for the beat. */
  boolean isOn(long nowNanos, long wallMillis) {
    turns++;
    long intoTrial = wallMillis - trialMillis;
    if (intoTrial < -2 * MOST_ROUNDS * ROUND_MILLIS) {
      // The clock has been set back.
      planTrial(wallMillis, 1);
    } else if (phase == Phase.USUAL && intoTrial >= 0) {
      usual = endPhase(nowNanos);
      if (intoTrial < SETTLING_MILLIS && (isChosen || usual.isWasteful)) {
        phase = Phase.SETTLING;
      } else {
        planTrial(wallMillis, 1);
      }
    } else if (phase == Phase.SETTLING && intoTrial >= SETTLING_MILLIS) {
      endPhase(nowNanos);
      phase = Phase.TRIAL;
    } else if (phase == Phase.TRIAL && intoTrial >= TRIAL_MILLIS) {
      Pace tried = endPhase(nowNanos);
      judge(isChosen ? usual : tried, isChosen ? tried : usual);
      planTrial(wallMillis, roundsApart);
    }
    return isChosen == (phase == Phase.USUAL);
  }

  /** Loops that try the beat must not do so just when others try to do without. */
  private void planTrial(long wallMillis, int rounds) {
    long period = rounds * ROUND_MILLIS;
    trialMillis = (wallMillis / period + 1) * period + (isChosen ? 0 : ROUND_MILLIS / 2);
    phase = Phase.USUAL;
  }

  private void judge(Pace with, Pace without) {
    double share = with.callsPerSecond / Math.max(1, without.callsPerSecond);
    // A pause or a burst in one trial must not outweigh several others.
    keptShare += (Math.max(0.6, Math.min(1.2, share)) - keptShare) / 3;
    isChosen = without.isWasteful && keptShare >= LEAST_KEPT_SHARE;
    roundsApart =
        isChosen || share >= LEAST_KEPT_SHARE ? 1 : Math.min(MOST_ROUNDS, 2 * roundsApart);
  }

  private Pace endPhase(long nowNanos) {
    double nanos = (double) Math.max(1, nowNanos - sinceNanos);
    long busyNanos = busy.totalNanos(nowNanos);
    double leeway = isChosen ? 0.5 : 1;
    boolean isWasteful =
        calls > 0
            && busyNanos - busyBeforeNanos >= leeway * LEAST_BUSY_SHARE * nanos
            && turns * 1e9 / nanos >= leeway * LEAST_TURNS_PER_SECOND;
    Pace pace = new Pace(calls * 1e9 / nanos, isWasteful);
    sinceNanos = nowNanos;
    busyBeforeNanos = busyNanos;
    calls = 0;
    turns = 0;
    return pace;
  }
}
