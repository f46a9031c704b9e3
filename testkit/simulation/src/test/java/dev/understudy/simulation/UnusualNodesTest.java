package dev.understudy.simulation;

import static dev.understudy.simulation.NarrowExcusesTest.assertHolds;
import static dev.understudy.simulation.NarrowExcusesTest.with;

import dev.understudy.workload.scenario.Scenario;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Runs of the kinds that only a few seeds draw. Each guards a planted bug. */
class UnusualNodesTest {
  private static Scenario removal(String more) {
    return with("[[fault]]\nat = '1s'\ndo = 'remove'\ntarget = 'primary:u0'\n" + more)
        .with("fleet.nodes", 4);
  }

  @Test
  void aRemovedDirectoryStaysOut() {
    assertHolds(removal(""), "an operator removes a node");
  }

  @Test
  void aRemovedNodesIdIsFree() {
    assertHolds(removal("for = '8s'"), "a removed node's id is used again");
  }

  @Test
  void aPrimaryWithoutACompanionIsOutwaited() {
    assertHolds(
        with("""
                fault = [
                  { at = "3s", do = "cut", target = "clients", from = ["backups:u0", "managers"], for = "4s" },
                  { at = "3s", do = "cut", target = "primary:u0", for = "4s" },
                ]
                """)
            .with("fleet.partitions", 1)
            .with("workload.mix", Map.of("unread", 1.0))
            .with("workload.rate", 500)
            .with("workload.duration", "10s")
            .with("settings.companions", false)
            .with("settings.lease", "1800ms")
            .with("settings.grace", "2s")
            .with("settings.suspicion", "300ms"));
  }

  @Test
  void aLoneReplicaServesAfterAPowerLoss() {
    assertHolds(
        with("fault = [{ at = '3s', do = 'power_loss', target = 'primary:u0', for = '1s' }]")
            .with("fleet.replicas", 1));
  }

  @Test
  void aCacheThatIsSmallerThanTheDataGivesTheRightRows() {
    assertHolds(
        with("")
            .with("workload.keep", 1000)
            .with("workload.body_bytes", List.of(16, 3000))
            .with("settings.store", "disk")
            .with("settings.segment_bytes", "32KB")
            .with("settings.checkpoint_bytes", "32KB")
            .with("settings.store_cache", "512KB"));
  }

  @Test
  void aBusyBackupAppliesAllThatItHasJoinedBeforeItsFirstCall() {
    assertHolds(
        with("fault = [{ at = '1s', do = 'kill', target = 'primary:u0' }]")
            .with("workload.rate", 15_000)
            .with("workload.duration", "2s")
            .with("settings.store", "disk"),
        "a backup joins a partition's runs");
  }

  @Test
  void callsKeepTheirOrderBehindOneThatStaysAside() {
    assertHolds(
        with("fault = [{ at = '3s', do = 'restart', target = 'primary:u0' }]")
            .with("settings.rare_branches", 1.0)
            .with("settings.set_aside_call", "1s"));
  }
}
