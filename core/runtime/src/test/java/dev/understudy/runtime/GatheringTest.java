package dev.understudy.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Stopwatch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GatheringTest {
  private static final long SECOND = 1_000_000_000;
  private static final long SHORT_TURN_NANOS = 100_000;

  private final Stopwatch busy = new Stopwatch();
  private final Gathering gathering = new Gathering(busy);
  private long nowNanos = SECOND;
  private long clockMillis = 1_800_000_000_000L;

  /** Returns the share of that time in which the loop, which is half busy, kept the beat. */
  private double run(int seconds, long turnNanos, double callsOnBeat, double callsOtherwise) {
    long onBeatNanos = 0;
    double calls = 0;
    for (long end = nowNanos + seconds * SECOND; nowNanos < end; ) {
      boolean isOn = gathering.isOn(nowNanos, clockMillis + nowNanos / 1_000_000);
      long nanos = isOn ? Math.max(turnNanos, PacingTicks.BEAT_NANOS) : turnNanos;
      busy.start(nowNanos);
      busy.stop(nowNanos + nanos / 2);
      calls += (isOn ? callsOnBeat : callsOtherwise) * (double) nanos / SECOND;
      for (; calls >= 1; calls--) {
        gathering.onCall();
      }
      onBeatNanos += isOn ? nanos : 0;
      nowNanos += nanos;
    }
    return (double) onBeatNanos / (double) (seconds * SECOND);
  }

  private void assertGathersASteadyLoad() {
    run(25, SHORT_TURN_NANOS, 20_000, 20_000);
    assertTrue(run(10, SHORT_TURN_NANOS, 20_000, 20_000) > 0.9);
  }

  @Test
  void callersThatWaitForEachAnswerAreSeldomTried() {
    run(40, SHORT_TURN_NANOS, 250, 6000);
    assertTrue(run(100, SHORT_TURN_NANOS, 250, 6000) < 0.004);
    assertGathersASteadyLoad();
  }

  @Test
  void theBeatEndsWhenItBeginsToSlowTheCallers() {
    assertGathersASteadyLoad();
    run(3, SHORT_TURN_NANOS, 15_000, 20_000);
    assertTrue(run(10, SHORT_TURN_NANOS, 15_000, 20_000) < 0.02);
  }

  @Test
  void theBeatEndsWithTheCalls() {
    assertGathersASteadyLoad();
    run(2, SECOND / 100, 0, 0);
    assertEquals(0, run(10, SHORT_TURN_NANOS, 0, 0));
  }

  @Test
  void turnsThatAreLongAnywayGetNoBeat() {
    assertEquals(0, run(10, SECOND / 1000, 50_000, 50_000));
  }

  @Test
  void trialsGoOnAfterTheClockIsSetBack() {
    assertGathersASteadyLoad();
    clockMillis -= 3_600_000;
    run(3, SHORT_TURN_NANOS, 250, 6000);
    assertTrue(run(10, SHORT_TURN_NANOS, 250, 6000) < 0.02);
  }

  @Test
  void aLoopOnTheBeatSendsAfterEverySecondTurnAndWhenItEnds() {
    PacingTicks ticks = new PacingTicks();
    List<Integer> sentAfter = new ArrayList<>();
    for (int turn = 0; turn < 4; turn++) {
      ticks.onBeat(nowNanos);
      ticks.hold(() -> sentAfter.add((int) ((nowNanos - SECOND) / PacingTicks.BEAT_NANOS)));
      assertEquals(
          PacingTicks.BEAT_NANOS - SHORT_TURN_NANOS,
          ticks.restNanos(nowNanos + SHORT_TURN_NANOS, true));
      nowNanos += PacingTicks.BEAT_NANOS;
    }
    assertEquals(0, ticks.restNanos(nowNanos, false));
    assertEquals(List.of(0, 2, 2, 4), sentAfter);
  }
}
