package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Planned changes and repairs under load, judged by what clients see. */
class PlannedChangesTest {
  private static Report run(String fleet, int seconds, List<String> faults) {
    StringBuilder toml = new StringBuilder("[fleet]; " + fleet);
    toml.append("; [workload]; users = 2000; rate = 300; warmup = '3s'");
    toml.append("; duration = '").append(seconds).append("s'");
    faults.forEach(fault -> toml.append("; [[fault]]; ").append(fault));
    Scenario scenario = Scenario.parse(toml.toString().replace("; ", "\n"));
    Report report = new Simulation(scenario, Subject.inbox(), 1).run().report();
    assertEquals(List.of(), report.violations());
    assertEquals(0, report.number("unanswered"));
    return report;
  }

  private static void assertAtMost(double limit, Report report, String figure) {
    double value = Objects.requireNonNull(report.number(figure), figure);
    assertTrue(value <= limit, figure + " is " + value);
  }

  @Test
  void aRollingRestartDelaysNoWriteAndCopiesNothing() {
    List<String> faults = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      String restart = "do = 'restart'; for = '1s'; at = '" + (1 + 2 * i) + "s'; target = ";
      faults.add(restart + "'node:" + i + "'");
      faults.add(restart + "'manager:leader'");
    }
    Report report = run("nodes = 6; racks = 3; partitions = 60", 14, faults);
    assertAtMost(200, report, "longest_write_wait_ms");
    assertEquals(0, report.number("full_copies"));
  }

  @Test
  void growingByHalfMovesAboutAThirdOfTheReplicas() {
    String joiners = "['node:12', 'node:13', 'node:14', 'node:15', 'node:16', 'node:17']";
    Report report =
        run(
            "nodes = 18; racks = 3; partitions = 360; ballast = '1MB'",
            15,
            List.of("do = 'join'; at = '0s'; target = " + joiners));
    assertEquals(360, Objects.requireNonNull(report.number("full_copies")), 36);
    assertAtMost(200, report, "longest_write_wait_ms");
  }

  @Test
  void aSlowDiskIsSetAsideWithoutACopy() {
    Report report =
        run(
            "nodes = 6; racks = 3; partitions = 24; [settings]; copy_delay = '1s'",
            10,
            List.of("do = 'slow_disk'; sync = '200ms'; at = '0s'; target = 'node:1'"));
    assertAtMost(10, report, "write_p50_ms");
    assertNotEquals(0, report.number("reconfigurations"));
    assertEquals(0, report.number("full_copies"));
  }

  @Test
  void disksThatAreAllSlowCauseNoChange() {
    Report report =
        run(
            "nodes = 6; racks = 3; partitions = 24",
            10,
            List.of("do = 'slow_disk'; sync = '200ms'; at = '0s'; target = 'nodes'"));
    assertEquals(0, report.number("reconfigurations"));
  }

  @Test
  void aWipedNodeIsRefilledAtOnceAndEachReplicaIsCopiedOnce() {
    Report report =
        run(
            "nodes = 6; racks = 3; partitions = 60; ballast = '1MB'",
            12,
            List.of("do = 'wipe'; at = '0s'; for = '2s'; target = 'node:1'"));
    assertAtMost(10, report, "under_replicated_s");
    assertEquals(30, report.number("full_copies"));
  }
}
