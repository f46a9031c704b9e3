package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One of three dense nodes is back with a backlog, and a second goes before it has caught up. */
class SecondFaultTest {
  private static final String SCENARIO =
      """
      [fleet]
      nodes = 3
      racks = 3
      partitions = 6000
      disk_mb_s = 100
      [settings]
      streams = 0
      cpu_role = "%s"
      [workload]
      users = 50_000
      zipf = 0.8
      rate = %d
      warmup = "0s"
      duration = "22s"
      body_bytes = [200, 200]
      mix = { append = 1 }
      [[fault]]
      at = "0s"
      do = "kill"
      target = "node:2"
      for = "14s"
      [[fault]]
      at = "15s"
      do = "%s"
      target = "node:0"
      for = "12s"
      """;

  @Test
  void aPauseWaitsOnlyForTheBacklog() throws IOException {
    assertWaitsAtMost(2100, SCENARIO.formatted("20us", 6000, "pause"));
  }

  @Test
  void aPlannedStopKeepsItsPaceWhileTheThirdMemberArrives() throws IOException {
    assertWaitsAtMost(400, SCENARIO.formatted("175us", 1000, "restart"));
  }

  private static void assertWaitsAtMost(double millis, String toml) throws IOException {
    Report report =
        new Simulation(Scenario.parse(toml).with("settings.store", "memory"), Subject.inbox(), 1)
            .run()
            .report();
    assertEquals(List.of(), report.violations());
    assertEquals(0, report.number("unanswered"));
    assertEquals(0, report.number("full_copies"));
    JsonNode waits = new ObjectMapper().readTree(report.toJson()).get("longest_write_wait_ms_by_s");
    for (int second = 13; second < 22; second++) {
      assertTrue(waits.get(second).asDouble() <= millis, waits.toString());
    }
  }
}
