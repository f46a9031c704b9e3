package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.simulation.explore.Explorer;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.ScenarioException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Machines that are stopped again and again, or that start with cold code. */
class SlowdownsTest {
  private static final String PAUSES =
      "[[fault]]; do = 'repeated_pauses'; target = 'nodes'; gap = '300ms'; shortest = '100ms';"
          + " longest = '100ms'; ";

  private static Scenario scenario(String more) {
    return Scenario.parse(
        ("[fleet]; nodes = 3; partitions = 3; [workload]; users = 50; rate = 300; " + more)
            .replace("; ", "\n"));
  }

  private static Report run(String more) {
    Report report = new Simulation(scenario(more), Subject.inbox(), 1).run().report();
    assertEquals(List.of(), report.violations());
    return report;
  }

  @Test
  void machinesThatPauseTogetherHoldFewerWritesUpThanThoseThatPauseApart() {
    Report together = run(PAUSES + "together = true");
    assertTrue(together.number("write_p99_ms") > 90, together.toText());
    assertTrue(together.number("write_p50_ms") < 10, together.toText());
    Report apart = run(PAUSES);
    assertTrue(apart.number("write_p50_ms") > 10, apart.toText());
  }

  @Test
  void thePausesEndWithTheFault() {
    Report report = run(PAUSES + "for = '500ms'; [[fault]]; do = 'clock_drift'; at = '1s'");
    assertEquals(0, report.number("settled_s"));
  }

  @Test
  void aPauseCannotBeShorterThanTheShortest() {
    assertThrows(
        ScenarioException.class,
        () -> scenario("[[fault]]; do = 'repeated_pauses'; longest = '1ms'"));
  }

  @Test
  void aColdNodeTakesLongerOverItsWork() {
    String restart = "[[fault]]; do = 'restart'; target = 'nodes'; [settings]; cpu_write = '1ms'; ";
    double warm = run(restart).number("write_p50_ms");
    assertTrue(run(restart + "cold_start = '60s'").number("write_p50_ms") > warm + 2);
  }

  @Test
  void explorationDrawsRepeatedPausesAndSavesThem() {
    Explorer explorer = new Explorer(Subject.inbox(), null);
    long[] seeds =
        LongStream.rangeClosed(10_001, 10_030)
            .filter(
                seed ->
                    explorer.scenario(seed).faults().stream()
                        .anyMatch(fault -> fault.kind() == Fault.Kind.REPEATED_PAUSES))
            .toArray();
    assertTrue(seeds.length > 0);
    for (long seed : seeds) {
      Scenario drawn = explorer.scenario(seed);
      assertEquals(drawn, Scenario.parse(drawn.toToml()));
      assertEquals(
          List.of(), new Simulation(drawn, Subject.inbox(), seed).run().report().violations());
    }
  }
}
