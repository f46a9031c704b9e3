package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.marks.ExpectedToFail;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Failures from exploration, as drawn. A change of timing can hide one without mending it. */
@Order(0)
class OpenSeedsTest {
  @Test
  void aTimerSetByARunThatARecoveryBringsBackIsNotBlamed() {
    assertHold(1_200_019_262, 1_200_035_530, 1_300_000_317);
  }

  @Test
  @ExpectedToFail(
      value = "it waits its turn behind eight slow copies",
      with = "no primary has committed")
  void aPartitionGetsItsSecondCopyInTimeAmongManyOverLossyLinks() {
    assertNeverShows("no primary has committed", 9_900_004_886L, 20);
  }

  @Test
  @ExpectedToFail(value = "the checker counts it as taking part", with = "a build that is too old")
  void aPausedNodeThatWasRemovedFailsNoUpgrade() {
    assertNeverShows("a build that is too old", 155_708_828_168L, 2);
  }

  @Test
  @ExpectedToFail(value = "not traced: the links lose a tenth", with = "slow hardware")
  void lostDisksBesideLossyLinksCostUnder15Seconds() {
    // Nine timings of ten show it.
    assertNeverShows("P4", 155_708_827_023L, 5);
  }

  @Test
  void copiesLeaveTheLogsOfNearlyFullNodesRoom() {
    // Few timings show it, so the search goes on until one does.
    assertNeverShows("P4", 10_600_011_292L, 100);
  }

  @Test
  void anOverloadBesideAPowerLossSettlesWithinTenSeconds() {
    assertNeverShows("settled_s", 10_600_011_596L, 10);
  }

  @Test
  void aWholeMemberBehindALossyLinkRaisesNoAlarm() {
    assertNeverShows("no copy in reach", 10_600_006_986L, 40);
  }

  @Test
  void oneDriftingClockRaisesNoAlarmAmidPowerLosses() {
    assertHold(10_600_012_629L);
  }

  @Test
  void statusNamesEveryWaitForAnOperator() {
    assertNeverShows("it needs an operator", 10_400_003_476L, 20);
  }

  @Test
  void aStateThatARecoveryGaveUpIsNotCountedOnAfterARestart() {
    assertHoldsWithOtherTimingsToo(10_500_003_579L);
  }

  @Test
  void noTimerIsEarlyAfterOneClockHasJumpedAmidRestarts() {
    assertHoldsWithOtherTimingsToo(10_400_012_187L);
  }

  @Test
  void aFullClusterTakesWritesSoonAfterNodesJoin() {
    assertHoldsWithOtherTimingsToo(2_100_042_194);
  }

  @TestFactory
  Stream<DynamicTest> anOverloadOfSlowCallsOnFewPartitionsEndsWithinASecond() {
    long drawn = 3_100_028_695L;
    return Seeds.sideBySide(drawn, 600, seed -> assertHolds(drawn, seed));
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
  void anOverloadOfCallsThatSendMessagesMovesNoRole() {
    assertNeverShows("reconfigurations is", 202_708_016_599L, 2);
  }

  @Test
  void noPartitionWaitsForANodeWhoseDiskHasStoppedForBeingFull() {
    assertHoldsWithOtherTimingsToo(4_200_404_292L);
  }

  @Test
  void aStandInWhoseDiskFillsGivesWayToNodesThatJoin() {
    assertHoldsWithOtherTimingsToo(6_000_017_293L);
  }

  @TestFactory
  Stream<DynamicTest> aRecoveredPartitionGoesOnBesideItsPausedPrimary() {
    long drawn = 6_000_129_080L;
    return Seeds.sideBySide(drawn, 50, seed -> assertHolds(drawn, seed));
  }

  @TestFactory
  Stream<DynamicTest> aBackupThatIsCutOffAfterAZonesLossAndAWipeCostsUnder15Seconds() {
    long drawn = 6_000_022_831L;
    return Seeds.sideBySide(drawn, 400, seed -> assertHolds(drawn, seed));
  }

  @Test
  void aCopyThatBreaksOffDoesNotTurnToTheMemberThatItReplaces() {
    assertHoldsWithOtherTimingsToo(9_700_001_043L);
  }

  @Test
  void aReplicasRowsCanBeComparedAfterARecoveryBesideRegroupings() {
    assertHold(202_801_100_559L);
  }

  private static void assertHold(long... seeds) {
    LongStream.of(seeds).forEach(seed -> assertHolds(seed, seed));
  }

  private static void assertHoldsWithOtherTimingsToo(long drawn) {
    Seeds.inOrder(drawn, 10, seed -> Map.entry(seed, violations(drawn, seed)))
        .forEach(found -> assertEquals(List.of(), found.getValue(), "seed " + found.getKey()));
  }

  private static void assertHolds(long drawn, long seed) {
    assertEquals(List.of(), violations(drawn, seed), "seed " + seed);
  }

  /** Any other failure throws what no mark expects. */
  private static void assertNeverShows(String known, long drawn, int timings) {
    Seeds.inOrder(drawn, timings, seed -> Map.entry(seed, violations(drawn, seed)))
        .forEach(
            found -> {
              if (!found.getValue().stream().allMatch(each -> each.contains(known))) {
                throw new IllegalStateException("seed " + found);
              }
              assertEquals(List.of(), found.getValue(), "timing " + found.getKey());
            });
  }

  private static List<String> violations(long drawn, long seed) {
    return new Simulation(Drawn.by(drawn), Subject.inbox(), seed).run().report().violations();
  }
}
