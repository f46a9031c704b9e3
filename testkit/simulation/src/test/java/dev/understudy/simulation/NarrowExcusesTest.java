package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.workload.scenario.Scenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Runs in which the checkers excuse something. Each guards planted bugs that go just beyond the
 * excuse, and that no client's answer shows.
 */
class NarrowExcusesTest {
  private static final String CLUSTER =
      """
      fleet = { nodes = 3, partitions = 2 }
      workload = { users = 20, clients = 1, rate = 40, keep = 3, duration = "35s" }
      """;

  /** Node 0 falls behind, and returns once the others have lost their disks. */
  private static final String LOSS =
      """
      [[fault]]
      at = "%ds"
      do = "kill"
      target = "node:0"
      for = "3s"
      [[fault]]
      at = "%ds"
      do = "wipe"
      target = ["node:1", "node:2"]
      for = "4s"
      """;

  static Scenario with(String faults, String... flags) {
    Scenario scenario = Scenario.parse(CLUSTER + faults);
    for (String flag : flags) {
      scenario = scenario.with("settings." + flag, true);
    }
    return scenario;
  }

  static String lossAt(int second) {
    return LOSS.formatted(second, second + 2);
  }

  static void assertHolds(Scenario scenario, String... reached) {
    for (long seed = 1; seed <= 3; seed++) {
      Result result = new Simulation(scenario, Subject.inbox(), seed).run();
      assertEquals(List.of(), result.report().violations());
      for (String branch : reached) {
        assertTrue(result.coverage().counts().containsKey(branch), branch);
      }
    }
  }

  private static void assertHoldsAfterARecovery(String feature) {
    assertHolds(with(lossAt(3), "recover", feature), "an operator recovers a partition");
  }

  @Test
  void eachOfTwoRecoveriesKeepsWhatTheDisksHold() {
    assertHolds(
        with(lossAt(3) + lossAt(25), "recover").with("workload.duration", "55s"),
        "an operator recovers a recovered history");
  }

  @Test
  void timersFireAfterARecovery() {
    assertHoldsAfterARecovery("inbox_timers");
  }

  @Test
  void messagesArriveAfterARecovery() {
    assertHoldsAfterARecovery("inbox_messages");
  }

  @Test
  void eventsAreReadAndExpireAfterARecovery() {
    assertHoldsAfterARecovery("inbox_events");
  }

  @Test
  void anArchiveHoldsOneHistoryAfterARecovery() {
    assertHoldsAfterARecovery("backup");
  }

  @Test
  void timersFireAfterTheClocksHaveJumped() {
    assertHolds(
        with(
            "fault = [{ at = '3s', do = 'clock_jump', target = 'nodes', by = '1h' }]",
            "inbox_timers"));
  }

  @Test
  void messagesArriveBesideAPartitionThatIsDown() {
    assertHolds(
        with("fault = [{ at = '3s', do = 'kill', target = 'primary:u0' }]", "inbox_messages")
            .with("fleet.replicas", 1)
            .with("fleet.partitions", 6)
            .withLimit("unread_keys", 20));
  }

  @Test
  void aBackupThatWasCopiedHasTheRowsOfTheLog() {
    assertHolds(
        with(
                "fault = [{ at = '20s', do = 'wipe', target = 'backup:u0', for = '1s' }]",
                "compare_rows")
            .with("fleet.partitions", 1)
            .with("settings.store", "memory")
            .with("settings.segment_bytes", "2KB")
            .with("settings.checkpoint_bytes", "2KB")
            .with("settings.log_bytes", "8KB"),
        "the rows of a replica are compared");
  }

  @Test
  void aFullDiskThatHasLeftExplainsNoRefusal() {
    assertHolds(
        with("fault = [{ at = '0s', do = 'kill', target = 'node:0' }]")
            .with("fleet.disk_size", List.of("10MB", "500MB", "500MB"))
            .with("fleet.ballast", "4MB"));
  }

  @Test
  void aDiskThatWasOnceFullExplainsNoLaterHalt() {
    assertHolds(
        with(
            """
            fault = [
              { at = "3s", do = "full_disk", target = "nodes", for = "1s" },
              { at = "15s", do = "clock_jump", target = "nodes", by = "1h" },
            ]
            """));
  }
}
