package dev.understudy.cli.backup;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class GapTimesTest {
  @Test
  void anEndWithinGapsThatOverlapGoesBackBeforeThemAll() {
    GapTimes gaps = new GapTimes(null);
    gaps.add(new Archive.Arrival(10, 30, new byte[0]));
    gaps.add(new Archive.Arrival(20, 40, new byte[0]));

    assertEquals(10, gaps.lastWholeMoment(39));
    assertEquals(40, gaps.lastWholeMoment(40));
  }
}
