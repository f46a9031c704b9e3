package dev.understudy.node.link;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.node.Timing;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class SilenceTimeoutTest {
  private static final long MS = 1_000_000;

  private static long patience(long... gapsMillis) {
    Timing timing = new Timing(100 * MS, 0, 0, 700 * MS, 1500 * MS, false);
    long[] gaps = Arrays.stream(gapsMillis).map(gap -> gap * MS).toArray();
    return SilenceTimeout.of(gaps, gaps.length, timing) / MS;
  }

  @Test
  void troubleWithHalfOfThePeersChangesNothing() {
    assertEquals(700, patience(2000, 0, 2000, 0));
    assertEquals(700, patience(2000));
  }

  @Test
  void deadPeersDoNotHideTheNoise() {
    Timing timing = new Timing(100 * MS, 0, 0, 700 * MS, 1500 * MS, false);
    assertEquals(
        1500 * MS, SilenceTimeout.of(new long[] {500 * MS, SilenceTimeout.DOWN}, 2, timing));
    assertEquals(
        700 * MS,
        SilenceTimeout.of(new long[] {SilenceTimeout.DOWN, SilenceTimeout.DOWN}, 2, timing));
  }

  @Test
  void noiseOnMostLinksAtMostQuadruplesIt() {
    assertEquals(900, patience(300, 0, 400));
    assertEquals(2800, patience(2000, 2000, 2000));
  }
}
