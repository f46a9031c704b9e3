package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.simulation.explore.Explorer;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.ScenarioException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run is ok only if it checked what it set out to check. */
class IncompleteRunsTest {
  private static final String SMALL =
      """
      [fleet]
      nodes = 3
      partitions = 3
      [workload]
      users = 5
      rate = 100
      duration = "2s"
      """;

  private static Scenario scenario(String more) {
    return Scenario.parse(SMALL + more.replace("; ", "\n"));
  }

  private static Report run(String more) {
    return new Simulation(scenario(more), Subject.inbox(), 1).run().report();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "do = 'wipe'; target = 'nodes'; for = '1s'",
        "do = 'kill'; target = 'nodes'",
        "do = 'pause'; target = 'client:3'"
      })
  void aRunThatReadsNothingBackIsOkOnlyIfItsScenarioSaysSo(String fault) {
    String faulty = "[[fault]]; at = '1s'; " + fault;
    Report report = run(faulty);
    assertFalse(report.ok(), report.toText());
    assertEquals(5, report.number("unread_keys"));
    assertTrue(report.violations().get(0).startsWith("incomplete: 5 written keys"));
    assertEquals(report.violations(), Report.fromJson(report.toJson()).violations());

    Report meant = run(faulty + "; [expect]; unread_keys = 5");
    assertEquals(List.of(), meant.violations());
    assertTrue(Report.fromJson(meant.toJson()).ok());
  }

  @Test
  void aFaultAfterTheEndFailsTheRun() {
    assertTrue(run("[[fault]]; at = '1s'").ok());

    Report report = run("[[fault]]; at = '15s'");
    assertFalse(report.ok());
    assertEquals(1, report.number("unfired_faults"));
    assertThrows(
        ScenarioException.class,
        () -> new Explorer(Subject.inbox(), scenario("[[fault]]; at = '15s'")).scenario(1));
  }

  @Test
  void anUndecidedKeyFailsTheRunUnlessItIsAllowed() {
    assertFalse(run("").with("undecided_keys", 1).ok());
    assertTrue(run("[expect]; undecided_keys = 1").with("undecided_keys", 1).ok());
  }
}
