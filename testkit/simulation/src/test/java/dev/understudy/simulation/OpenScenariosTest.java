package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.marks.ExpectedToFail;
import dev.understudy.workload.scenario.Scenario;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/**
 * Failures from exploration that have no story yet. A seed fits one build, so a rare failure is
 * looked for in enough seeds that any build shows it.
 */
@Order(0)
class OpenScenariosTest {
  @Test
  void aLastMemberThatNoNodeHearsGoesOnInTime() {
    assertHolds("mute-last-member", 940017231);
  }

  @Test
  void anOfferToGoOnAloneOutlastsTheCutsPenalty() {
    // Every second seed showed it.
    assertHolds("cut-off-beside-an-endless-start", 5_520_056, 10);
  }

  @Test
  void twoNodesCutApartBesideAHungDiskGoOnInTime() {
    assertHolds("cut-pair-beside-hung-disk", 940018930);
  }

  @Test
  @ExpectedToFail(value = "the links carry less than is offered", with = "BROKEN: P4")
  void largeWritesOnLossyLinksAreSavedInTime() {
    assertHolds("alone-on-lossy-links", 940003239);
  }

  @Test
  @ExpectedToFail(
      value = "after a copy, the outage's backlog needs more time on the link than is left",
      with = "BROKEN: P4")
  void aBusyClusterOnLossyLinksServesInTimeAfterLosingDisks() {
    // One seed in 70 shows it. Bugs that are fixed failed one in four, which the mark must not
    // hide.
    List<String> waits = longWaits("recovered-on-lossy-links", 940017959, 40).toList();
    if (waits.size() > 3) {
      throw new IllegalStateException(waits.size() + " of 40 seeds wait too long");
    }
    assertEquals(List.of(), waits);
    assertHolds("recovered-on-lossy-links", 940017999, 760);
  }

  @TestFactory
  Stream<DynamicTest> aSlowStandInServesInTimeLongAfterARecovery() {
    return holdsInEach("slow-stand-in-after-an-early-recovery", 1, 24);
  }

  @Test
  @ExpectedToFail(
      value = "recoveries, and the crashes after them, meet a disk that takes 800 ms for a sync",
      with = "BROKEN: P4")
  void aSlowStandInServesInTimeJustAfterARecovery() {
    assertEquals(List.of(), longWaits("slow-stand-in-after-a-recovery", 1, 60).toList());
    // One seed in 70 shows it, so the search goes on until one does.
    assertHolds("slow-stand-in-after-a-recovery", 61, 940);
  }

  @Test
  void aLastMemberWithASlowDiskGoesOnInTime() {
    assertHolds("last-member-with-a-slow-disk", 1345, 30);
  }

  @Test
  void aRestartedMemberBesideTwoHungDisksGoesOnInTime() {
    assertHolds("restarted-beside-hung-disks", 4_100_004_022L, 30);
  }

  @TestFactory
  Stream<DynamicTest> aNodeThatIsCutFromAllOthersAfterRebootsHoldsNothingUp() {
    return holdsInEach("cut-from-all-after-reboots", 1, 100);
  }

  @TestFactory
  Stream<DynamicTest> aConflictingCopyBesideACutHoldsNothingUp() {
    return holdsInEach("conflicting-copy-beside-a-cut", 1, 60);
  }

  @TestFactory
  Stream<DynamicTest> aPartitionWhoseOnlyWholeCopyHangsIsNotBlamed() {
    // One seed in 60 showed it with a store that set a damaged state aside.
    return holdsInEach("only-whole-copy-hangs", 990303259, 600);
  }

  @Test
  void twoNodesOfSeveralLoopsThatAreCutApartGoOnInTime() {
    assertHolds("cut-pair-of-two-loops", 990317148);
  }

  @TestFactory
  Stream<DynamicTest> aMemberThatIsCutOffBesideAPausedAndARestartedOneGoesOnInTime() {
    // One seed in 400 showed a wait of 16 s while each worker had a store to open.
    return holdsInEach("cut-after-pauses-and-a-restart", 990433800, 3000);
  }

  @Test
  void managersThatRecoverWithoutARebuildAreNotBlamed() {
    assertHolds("repaired-manager-beside-a-wiped-one", 990438264, 4);
  }

  @Test
  @ExpectedToFail(
      value = "a start and a repair take many syncs, of 800 ms each",
      with = "BROKEN: P4")
  void nodesWithDamagedLogsRestartInTimeOnSlowDisks() {
    assertHolds("damaged-restart-on-slow-disks", 53, 200);
  }

  @Test
  void aNodeThatWasRemovedWhileDownHoldsNoFeatureLevelBack() {
    assertHolds("removed-while-down-in-an-upgrade", 1, 3);
  }

  private static Stream<DynamicTest> holdsInEach(String name, long firstSeed, int seeds) {
    return Seeds.sideBySide(firstSeed, seeds, seed -> assertHolds(name, seed));
  }

  private static void assertHolds(String name, long seed) {
    assertHolds(name, seed, 1);
  }

  private static void assertHolds(String name, long firstSeed, int seeds) {
    longWaits(name, firstSeed, seeds).findFirst().ifPresent(Assertions::fail);
  }

  /** The reports of the seeds that break P4. Any other failure throws what no mark expects. */
  private static Stream<String> longWaits(String name, long firstSeed, int seeds) {
    Scenario scenario = read(name);
    return Seeds.inOrder(
            firstSeed, seeds, seed -> new Simulation(scenario, Subject.inbox(), seed).run())
        .filter(result -> !result.report().ok())
        .map(OpenScenariosTest::requireLongWait);
  }

  private static Scenario read(String name) {
    return Scenario.read(Path.of("src/test/resources/open", name + ".toml"));
  }

  private static String requireLongWait(Result failed) {
    if (!failed.firstRule().equals("P4")) {
      throw new IllegalStateException(failed.report().toText());
    }
    return failed.report().toText();
  }
}
