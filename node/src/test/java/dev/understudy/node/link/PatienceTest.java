package dev.understudy.node.link;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class PatienceTest {
  private static long patience(long... gaps) {
    return Patience.of(gaps, gaps.length, 700);
  }

  @Test
  void troubleWithHalfOfThePeersChangesNothing() {
    assertEquals(700, patience(2000, 0, 2000, 0));
    assertEquals(700, patience(2000));
  }

  @Test
  void noiseOnMostLinksAtMostQuadruplesIt() {
    assertEquals(900, patience(300, 0, 400));
    assertEquals(2800, patience(2000, 2000, 2000));
  }
}
