package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.simulation.trace.Trace;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  private static final String SMALL =
      """
      [fleet]
      nodes = 5
      partitions = 4
      [workload]
      users = 20
      clients = 2
      rate = 50
      duration = "6s"
      """;

  private static Simulation withFault(String fault, long seed) {
    String toml = SMALL + "[[fault]]\nat = \"3s\"\nfor = \"2500ms\"\n" + fault.replace("; ", "\n");
    return new Simulation(Scenario.parse(toml), Subject.inbox(), seed);
  }

  private static Simulation crash(long seed) {
    return withFault("do = 'power_loss'; target = ['primary:u0', 'manager:leader']", seed);
  }

  private static String traceOf(Simulation simulation, Trace.Filter filter) {
    StringWriter text = new StringWriter();
    simulation.trace(new Trace(text, filter)).run();
    return text.toString();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'kill'",
        "'power_loss'",
        "'restart'",
        "'pause'",
        "'wipe'",
        "'rollback'; to = '0s'",
        "'isolate'",
        "'cut'; from = 'backups:u0'",
        "'stall_disk'",
        "'drain'"
      })
  void aFaultOnThePrimaryMovesItAndLosesNothing(String fault) {
    Report report = withFault("target = 'primary:u0'; do = " + fault, 1).run().report();
    assertEquals(List.of(), report.violations());
    assertEquals(0, report.number("unanswered"));
    assertNotEquals(0, report.number("reconfigurations"));
  }

  /** The managers are away and the other member is down, so only a third node can know. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aRollbackThatOnlyAPeerWitnessedIsNotTrusted(long seed) {
    Scenario scenario =
        Scenario.parse(
            """
            fleet = { nodes = 5, racks = 5, partitions = 20, replicas = 2 }
            workload = { users = 20, clients = 1, rate = 50, duration = "24s" }
            [[fault]]
            at = "1s"
            do = "power_loss"
            target = "managers"
            for = "6s"
            [[fault]]
            at = "5s"
            do = "rollback"
            target = "primary:u0"
            to = "2s"
            for = "1s"
            [[fault]]
            at = "5s"
            do = "power_loss"
            target = "backup:u0"
            for = "15s"
            """);
    Report report = new Simulation(scenario, Subject.inbox(), seed).run().report();
    assertEquals(List.of(), report.violations());
    assertFalse(report.toJson().contains("excused_loss"));
    assertEquals(0, report.number("unanswered"));
  }

  @Test
  void anExpectationThatIsMissedFailsTheRun() {
    Scenario scenario = Scenario.parse(SMALL + "[expect]\nwrite_p50_ms = 0.1");
    assertFalse(new Simulation(scenario, Subject.inbox(), 1).run().report().ok());
  }

  @Test
  void theTraceDependsOnTheSeedAndNotOnThreads() {
    String trace = traceOf(crash(1), Trace.Filter.NONE);
    assertTrue(trace.equals(traceOf(crash(1).threads(2), Trace.Filter.NONE)));
    assertFalse(trace.equals(traceOf(crash(2), Trace.Filter.NONE)));
  }

  @Test
  void tracingDoesNotChangeTheRun() {
    Report traced = crash(1).trace(new Trace(new StringWriter(), Trace.Filter.NONE)).run().report();
    assertEquals(
        crash(1).run().report().with("wall_s", 0).toJson(), traced.with("wall_s", 0).toJson());
  }

  @Test
  void aFilterKeepsTheNumbersOfItsEvents() {
    Set<String> all = Set.copyOf(traceOf(crash(1), Trace.Filter.NONE).lines().toList());
    List<String> some =
        traceOf(crash(1), new Trace.Filter(Set.of("node:1"), Set.of(), List.of("applied")))
            .lines()
            .toList();
    assertFalse(some.isEmpty());
    assertTrue(some.stream().allMatch(line -> all.contains(line) && line.contains(" node:1 ")));
  }

  @Test
  void aRunStopsAtAnEventAndPassesTheBreakpoint() {
    StringWriter text = new StringWriter();
    Trace trace = new Trace(text, Trace.Filter.NONE).stoppingAt(3000);
    crash(1).trace(trace).run();
    assertEquals(3000, text.toString().lines().count());
    Trace.Place place = trace.stop();
    assertNotNull(place);
    List<String> told = new ArrayList<>();
    crash(1).breakAt(place).progress(told::add).run();
    assertTrue(told.stream().anyMatch(line -> line.endsWith(place.event())));
  }

  @Test
  void theTimelineHoldsTheFaultAndTheRoles(@TempDir Path directory) throws IOException {
    Path page = directory.resolve("timeline.html");
    crash(1).timeline(page).run();
    String html = Files.readString(page);
    for (String kind : List.of("fault", "down", "role", "lease", "config", "request")) {
      assertTrue(html.contains("[\"" + kind + "\",\""), kind);
    }
  }
}
