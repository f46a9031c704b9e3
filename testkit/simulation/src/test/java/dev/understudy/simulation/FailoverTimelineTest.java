package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTimelineTest {
  private static JsonNode timelinesOf(String fault) throws IOException {
    String toml =
        """
        [fleet]
        nodes = 3
        partitions = 12
        [workload]
        users = 100
        rate = 1000
        warmup = "6s"
        duration = "6s"
        [[fault]]
        at = "1s"
        for = "3s"
        target = "node:1"
        do = "%s"
        """
            .formatted(fault);
    Report report = new Simulation(Scenario.parse(toml), Subject.inbox(), 1).run().report();
    assertTrue(report.toText().contains("first_commit"), report.toText());
    return new ObjectMapper().readTree(report.toJson()).path("timelines");
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "power_loss", "pause"})
  void theStepsComeInOrderAndAccountForTheLongestWait(String fault) throws IOException {
    JsonNode timelines = timelinesOf(fault);
    assertEquals(2, timelines.size());
    JsonNode struck = timelines.get(0);
    assertEquals(fault + " [node:1]", struck.path("fault").asText());
    long before = 0;
    for (String step : List.of("detected", "verdict", "decided", "applied", "first_commit")) {
      long millis = struck.path(step).path("first_ms").asLong(-1);
      assertTrue(millis >= before, struck.toString());
      before = millis;
    }
    assertEquals(12, struck.path("decided").path("count").asInt());
    long lastCommit = struck.path("first_commit").path("last_ms").asLong();
    assertEquals(lastCommit, struck.path("longest_write_wait_ms").asDouble(), 30);
  }
}
