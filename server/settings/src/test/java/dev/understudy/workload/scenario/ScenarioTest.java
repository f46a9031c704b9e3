package dev.understudy.workload.scenario;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Route;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScenarioTest {
  @TempDir Path directory;

  private static void assertRefused(String toml, String... words) {
    String message = assertThrows(ScenarioException.class, () -> Scenario.parse(toml)).getMessage();
    for (String word : words) {
      assertTrue(message.contains(word), message);
    }
  }

  @Test
  void everyShippedScenarioReadsAndSurvivesRewriting() throws IOException {
    try (Stream<Path> files = Files.walk(Path.of("../../scenarios"))) {
      List<Path> all = files.filter(file -> file.toString().endsWith(".toml")).toList();
      assertTrue(all.size() >= 6);
      for (Path file : all) {
        Scenario scenario = Scenario.read(file);
        assertEquals(scenario, Scenario.parse(scenario.toToml()), file.toString());
      }
    }
  }

  @Test
  void readsValuesAndDefaults() {
    Scenario scenario = Scenario.read(Path.of("../../scenarios/fleet-rack-loss.toml"));
    assertEquals(
        new Fleet(
            4000,
            80,
            1,
            5,
            300_000,
            3,
            1,
            10_000,
            0,
            250_000,
            1_000_000,
            1_000_000,
            400,
            60_000_000,
            List.of(0L)),
        scenario.fleet());
    assertEquals(1000, scenario.workload().keep());
    assertEquals(20, scenario.workload().mix().get("mark_read"));
    assertEquals(
        List.of(
            Fault.of(
                1_000_000_000,
                Fault.Kind.POWER_LOSS,
                List.of(Target.parse("rack:17"), Target.parse("manager:leader")),
                Fault.NEVER)),
        scenario.faults());
    assertEquals(1, Scenario.parse("[fleet]\nnodes = 1").fleet().replicas());
  }

  @Test
  void everyKindOfFaultSurvivesRewriting() {
    Scenario scenario =
        Scenario.parse(
            """
        burst = [{ at = "1s", for = "1.5 s", rate = 10.5, users = 3 }]
        fault = [
          { do = "cut", target = "primary:a\\"b", from = ["clients", "rack:1"], one_way = true, for = 0 },
          { do = "rollback", at = "2m", to = "5s" }, { do = "bad_network", loss = 0.05, delay = "20ms" },
          { do = "slow_disk", sync = "1s" }, { do = "clock_drift", ppm = -5 }, { do = "clock_jump", by = "-1h" },
        ]
        [settings]
        store = "disk"
        log_bytes = "64KiB"
        pacing = false
        """);
    assertEquals(scenario, Scenario.parse(scenario.toToml()));
    assertEquals(-3_600_000_000_000L, scenario.faults().get(5).byNanos());
    assertEquals(65_536, scenario.settings().number("log_bytes", 0));
  }

  @Test
  void readsFilesAsPeopleSaveThem() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("a.toml"), "\uFEFF[workload]\r\nduration = \"3 s\"\r\n");
    assertEquals(
        Scenario.parse("").with("workload.duration", Duration.ofSeconds(3)), Scenario.read(file));
    Files.writeString(file, "[fleet]", StandardCharsets.UTF_16);
    assertTrue(
        assertThrows(ScenarioException.class, () -> Scenario.read(file))
            .getMessage()
            .contains("UTF-8"));
    Files.writeString(file, "#".repeat(1 << 21));
    assertTrue(
        assertThrows(ScenarioException.class, () -> Scenario.read(file))
            .getMessage()
            .contains("at most 1MiB"));
  }

  @Test
  void namesTheLineAndTheNearestName() {
    assertRefused("[fleet]\n\nnodez = 4", "line 3", "'nodes'");
    assertRefused("# hi\n[worklaod]\nusers = 4", "line 2", "'workload'");
    assertRefused("[[fault]]\ndo = 'kill'\n[[fault]]\ndo = 'powerloss'", "line 4", "'power_loss'");
    assertRefused("[[fault]]\ntarget = 'rak:1'", "line 2", "'rack'");
    assertRefused("[expect]\nlongest_wait_ms = 1", "line 2", "'longest_write_wait_ms'");
    assertRefused("[settings]\nleas = '1s'", "line 2", "'lease'");
    assertRefused("\nnodes = 4", "line 2", "[fleet]");
    assertRefused("[fleet]\nusers = 4", "line 2", "[workload]");
  }

  @Test
  void refusesBadValuesWithTheirLine() {
    assertRefused("[workload]\nduration = 3", "line 2", "unit");
    assertRefused("[workload]\nduration = 3s\nusers = 4", "line 2", "quotes");
    assertRefused("[workload]\nusers = 1\nusers = 2\n\n\nzipf = 1", "line 3", "Duplicate");
    assertRefused("[workload]\nrate = 1\nin_flight = 2", "line 3", "not both");
    assertRefused("[workload]\nbody_bytes = [9, 1]", "line 2", "smaller");
    assertRefused("[workload]\nzipf = nan", "line 2");
    assertRefused("[workload]\nrate = inf", "line 2");
    assertRefused("[fleet]\nnodes = inf", "line 2");
    assertRefused("[fleet]\nnodes = 2.5", "line 2", "whole");
    assertRefused("[fleet]\nnodes = 2\nreplicas = 3", "line 3", "2 nodes");
    assertRefused("[fleet]\nlatency = '99999999999999h'", "line 2", "too large");
    assertRefused("[[fault]]\ntarget = 'node:6'", "line 2", "node:5");
    assertRefused("[[fault]]\ndo = 'kill'\nloss = 0.1", "line 3", "kill takes only");
    assertRefused("[fault]\ndo = 'kill'", "line 1", "[[fault]]");
  }

  @Test
  void resolvesTargets() {
    Targets targets =
        new Targets(
            Scenario.parse(""),
            new Targets.View() {
              @Override
              public int managerLeader() {
                return 2;
              }

              @Override
              public Route route(int partition) {
                return new Route(1, NodeIds.of(3, 1), List.of(5, NodeIds.of(1, 1)));
              }
            },
            new Random(1));
    Map.of(
            "rack:1",
            "[node:1, node:4]",
            "manager:leader",
            "[manager:2]",
            "primary:u0",
            "[node:3]",
            "backup:u0",
            "[node:1]",
            "backups:u0",
            "[node:1, node:5]")
        .forEach(
            (target, machines) ->
                assertEquals(machines, targets.resolve(List.of(Target.parse(target))).toString()));
    assertEquals(5, targets.resolve(List.of(Target.parse("any:5"))).size());
    assertEquals(9, targets.resolve(List.of(Target.parse("all"), Target.parse("node:0"))).size());
  }
}
