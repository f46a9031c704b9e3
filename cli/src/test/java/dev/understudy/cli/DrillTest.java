package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrillTest {
  private static final String SMALL =
      """
      [fleet]
      nodes = 4
      racks = 4
      managers = 1
      partitions = 8
      [workload]
      users = 200
      clients = 2
      rate = 200
      duration = "7s"
      [expect]
      unanswered = 0
      """;

  @TempDir private Path scratch;

  private Path scenario(String faults) throws IOException {
    return Files.writeString(scratch.resolve("drill.toml"), SMALL + faults);
  }

  @Test
  void repeatedPausesHoldWritesUpAgainAndAgain() throws Exception {
    Path scenario =
        scenario(
            """
        [[fault]]
        do = "repeated_pauses"
        target = "nodes"
        gap = "200ms"
        shortest = "150ms"
        together = true
        for = "6s"
        """);
    JsonNode report = Run.start(scratch, "drill", scenario, "--small", "--json").json();
    int heldUp = 0;
    for (JsonNode longest : report.get("longest_write_wait_ms_by_s")) {
      heldUp += longest.asDouble() >= 100 ? 1 : 0;
    }
    assertTrue(heldUp >= 4, report.toString());
  }

  @Test
  void everyAnswerIsRightUnderTlsThroughAPowerLossAndACut() throws Exception {
    Path keys = scratch.resolve("keys");
    Run.start(scratch, "keys", keys).exits(0);
    Path scenario =
        scenario(
            """
        [[fault]]
        at = "500ms"
        do = "power_loss"
        target = "primary:u0"
        for = "2s"
        [[fault]]
        at = "5s"
        do = "cut"
        target = "primary:u0"
        from = "clients"
        for = "1s"
        """);
    JsonNode report =
        Run.start(scratch, "drill", scenario, "--tls", keys, "--small", "--json").json();
    assertTrue(report.get("acked_writes").asLong() > 500, report.toString());
    assertTrue(report.get("reconfigurations").asLong() > 0, report.toString());
  }

  @Test
  void anInterruptedDrillLeavesNoProcessNotEvenAPausedOne() throws Exception {
    Path scenario = scenario("[[fault]]\ndo = \"pause\"\ntarget = \"node:0\"\n");
    try (Run drill =
        Run.start(scratch, "drill", scenario, "--small", "--store=memory")
            .awaitOutput(">>> pause")) {
      List<ProcessHandle> children = drill.process().children().toList();
      assertTrue(children.size() >= 5);
      drill.process().destroy();
      drill.exits(143);
      assertTrue(children.stream().noneMatch(ProcessHandle::isAlive));
    }
    try (var left = Files.newDirectoryStream(scratch, "understudy-drill-*")) {
      assertFalse(left.iterator().hasNext());
    }
  }

  @Test
  void aFaultThatCannotBeInjectedIsRefusedByName() throws Exception {
    Run.start(scratch, "drill", scenario("[[fault]]\ndo = \"power_loss\"\ntarget = \"clients\"\n"))
        .refuses(2, "cannot inject power_loss");
  }
}
