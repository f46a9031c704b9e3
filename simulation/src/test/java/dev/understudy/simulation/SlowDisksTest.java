package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow disk costs a node its roles only if other disks do better. */
class SlowDisksTest {
  private static final String CLUSTER =
      """
      [fleet]
      nodes = 6
      partitions = 30
      [workload]
      rate = %d
      warmup = "4s"
      duration = "22s"
      [[fault]]
      at = "1s"
      for = "16s"
      do = "slow_disk"
      target = %s
      sync = "%dms"
      [expect]
      unanswered = 0
      longest_write_wait_ms = %d
      """;

  /** A write may find a sync under way, and each takes up to a tenth longer than stated. */
  @ParameterizedTest
  @CsvSource({"200, 800", "200, 2000", "200, 5000", "3, 2000"})
  void whenAllAreSlowNothingMovesAndAWriteWaitsAtMostThreeSyncs(int rate, int syncMillis) {
    run(CLUSTER.formatted(rate, "'nodes'", syncMillis, 3 * syncMillis) + "reconfigurations = 0");
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 800, 5000})
  void oneThatIsSlowIsGivenUpAndNotTakenBackMeanwhile(int syncMillis) {
    run(CLUSTER.formatted(200, "'node:1'", syncMillis, 700));
  }

  @Test
  void oneThatIsSlowAndTheOnlySecondMachineIsKept() {
    String cluster = CLUSTER.replace("nodes = 6", "nodes = 3").replace("16s", "30s");
    String dead = "[[fault]]\nat = '2s'\ndo = 'power_loss'\ntarget = 'node:0'";
    run(cluster.formatted(200, "'node:1'", 800, 15_000) + dead);
  }

  private static void run(String scenario) {
    Report report = new Simulation(Scenario.parse(scenario), Subject.inbox(), 1).run().report();
    assertTrue(report.ok(), report.toText());
  }
}
