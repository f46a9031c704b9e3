package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Overloads whose writes set timers, and send messages to a few keys. */
class LaterCallsUnderOverloadTest {
  @Test
  void writesAreQuickAgainWithinASecondAndNoRoleMoves() {
    assertHolds(9_700_003_497L);
  }

  @Test
  void aNodeThatWorksOffMessagesKeepsItsRolesInABurstOfReads() {
    assertHolds(9_700_002_797L);
  }

  @Test
  void callsThatACrowdedNodeRefusesDoNotKeepItCrowded() {
    assertHolds(9_700_003_495L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1795, 1796, 1797, 1798, 1799, 1800})
  void anOverloadWithAllFeaturesMovesNoRole(long seed) {
    assertHolds(1795, seed);
  }

  private static void assertHolds(long seed) {
    assertHolds(seed, seed);
  }

  private static void assertHolds(long drawn, long seed) {
    assertEquals(
        List.of(),
        new Simulation(Drawn.by(drawn), Subject.inbox(), seed).run().report().violations());
  }
}
