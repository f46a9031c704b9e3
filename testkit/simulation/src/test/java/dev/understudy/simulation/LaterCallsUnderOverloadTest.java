package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Overloads whose writes set timers, and send messages to a few keys. */
@Order(0)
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

  @Test
  void aRestartedNodeDoesNotPutABacklogOfMessagesInFrontOfCallers() {
    assertHolds(9_910_000_996L);
  }

  static LongStream timings() {
    return LongStream.range(1795, 1795 + 150);
  }

  @ParameterizedTest
  @MethodSource("timings")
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
