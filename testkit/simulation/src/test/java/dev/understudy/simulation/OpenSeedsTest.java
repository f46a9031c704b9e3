package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.workload.scenario.Scenario;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Failures from exploration, as drawn. A change of timing can hide one without mending it. */
class OpenSeedsTest {
  @Test
  void aTimerSetByARunThatARecoveryBringsBackIsNotBlamed() {
    assertHold(1_200_019_262, 1_200_035_530, 1_300_000_317);
  }

  @Test
  @ExpectedToFail(
      value = "the archive stands still for 33 s",
      withExceptions = AssertionError.class)
  void anArchiveKeepsUpOverLinksThatLoseTwoPacketsInFive() {
    assertHoldsWithOtherTimingsToo(2_100_044_841);
  }

  @Test
  void aFullClusterTakesWritesSoonAfterNodesJoin() {
    assertHoldsWithOtherTimingsToo(2_100_042_194);
  }

  @Test
  void anOverloadOfSlowCallsOnFewPartitionsEndsWithinASecond() {
    assertHoldsWithOtherTimingsToo(3_100_028_695L);
  }

  @Test
  void aPartitionDoesNotGoOnAloneBesideANodeThatWaitsToStop() {
    assertHoldsWithOtherTimingsToo(3_100_043_178L);
  }

  @Test
  void aRebuildWithNoManagerLeftCountsNoEmptyLearnerAsLost() {
    assertHoldsWithOtherTimingsToo(3_100_030_907L);
  }

  @Test
  void aStandInAfterARecoverySoonHasItsErasuresStoredOnSlowDisks() {
    assertHoldsWithOtherTimingsToo(4_300_008_288L);
  }

  @Test
  void aBurstOfSlowCallsOnOneKeyMovesNoRole() {
    assertHold(4_200_300_697L, 4_200_300_698L);
  }

  @Test
  void noPartitionWaitsForANodeWhoseDiskHasStoppedForBeingFull() {
    assertHoldsWithOtherTimingsToo(4_200_404_292L);
  }

  @Test
  @ExpectedToFail(
      value = "its copies never end, and no other begins",
      withExceptions = AssertionError.class)
  void aStandInWhoseDiskFillsGivesWayToNodesThatJoin() {
    assertHoldsWithOtherTimingsToo(6_000_017_293L);
  }

  @Test
  @ExpectedToFail(value = "no primary is appointed", withExceptions = AssertionError.class)
  void aRecoveredPartitionGoesOnBesideItsPausedPrimary() {
    assertHoldsWithTimings(6_000_129_080L, 50);
  }

  @Test
  @ExpectedToFail(value = "a read waits 16.5 s", withExceptions = AssertionError.class)
  void aBackupThatIsCutOffAfterAZonesLossAndAWipeCostsUnder15Seconds() {
    assertHoldsWithTimings(6_000_022_831L, 400);
  }

  private static void assertHold(long... seeds) {
    LongStream.of(seeds).forEach(seed -> assertHolds(seed, seed));
  }

  private static void assertHoldsWithOtherTimingsToo(long drawn) {
    assertHoldsWithTimings(drawn, 10);
  }

  private static void assertHoldsWithTimings(long drawn, int timings) {
    LongStream.range(drawn, drawn + timings).forEach(seed -> assertHolds(drawn, seed));
  }

  private static void assertHolds(long drawn, long seed) {
    Scenario scenario = Drawn.by(drawn);
    assertEquals(
        List.of(), new Simulation(scenario, Subject.inbox(), seed).run().report().violations());
  }
}
