package dev.understudy.runtime.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class ReadTimesTest {
  private static final long MILLI = 1_000_000;

  private final ReadTimes times = new ReadTimes();
  private long now;

  /** Wants a read after each pause for a second, and returns for how many ms it has waited. */
  private long waitedMillis(long readNanos, long pauseNanos) {
    long waited = 0;
    for (long end = now + 1000 * MILLI; now < end; now += pauseNanos) {
      if (!times.areSlow(now)) {
        times.onRead(now, now + readNanos, 4096);
        now += readNanos;
        waited += readNanos;
      }
    }
    return waited / MILLI;
  }

  @Test
  void aThreadMakesAFewQuickReadsItself() {
    assertEquals(25, waitedMillis(100_000, 3_900_000));
  }

  @Test
  void itWaitsForAThirtySecondOfItsTimeAtMost() {
    waitedMillis(400_000, 10_000);
    assertEquals(31, (double) waitedMillis(400_000, 10_000), 1);
  }

  @Test
  void aPauseInOneReadSaysNothing() {
    times.onRead(0, 5000 * MILLI, 4096);
    assertFalse(times.areSlow(5000 * MILLI));
  }

  @Test
  void cachedPagesAreReadOnTheSpotThoughAFewReadsLoseTheirCore() {
    for (int read = 1; read <= 100_000; read++) {
      long nanos = read % 300 == 0 ? 4 * MILLI : 4000;
      times.onRead(now, now + nanos, 4096);
      now += nanos + 20_000;
      assertFalse(times.areSlow(now), "after read " + read);
    }
  }

  @Test
  void aSlowDeviceIsLeftToOthersUntilItHasBeenQuiet() {
    assertTrue(waitedMillis(10 * MILLI, 20 * MILLI) <= 50);
    assertFalse(times.areSlow(now + 1000 * MILLI));
  }
}
