package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The files in scenarios/ that are small enough for every build meet their own expectations. */
@Order(0)
class ShippedScenariosTest {
  @ParameterizedTest
  @CsvSource({"local-rack-loss, 1", "managers-down, 2", "last-replica, 3"})
  void passes(String name, long seed) {
    Scenario scenario = Scenario.read(Path.of("../..", "scenarios", name + ".toml"));
    Report report = new Simulation(scenario, Subject.inbox(), seed).run().report();
    assertEquals(List.of(), report.violations());
    assertEquals(0, report.number("undecided_keys"));
  }
}
