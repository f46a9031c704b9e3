package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The check of each run's history also shows that no refused write took effect. */
@Order(0)
class OverloadScenariosTest {
  private static final String PEAK_OF_1500 =
      """
      [fleet]
      nodes = 3
      partitions = 60
      [workload]
      users = 300
      zipf = 0
      preload = 2
      timeout = "1s"
      warmup = "2s"
      duration = "2s"
      [settings]
      cpu_call = "2ms"
      """;

  @ParameterizedTest
  @ValueSource(ints = {3000, 15_000})
  void goodputStaysAtThePeak(int rate) {
    Report report = run(Scenario.parse(PEAK_OF_1500).with("workload.rate", rate), 1);
    assertEquals(1500, number(report, "goodput_per_s"), 150);
    assertTrue(number(report, "refused") > 10 * number(report, "unanswered"), report.toJson());
  }

  @Test
  void writesThatOutlastTheTimeOutAreNoGoodputButAreReadBack() {
    Report report =
        run(
            Scenario.parse("[workload]\nrate = 50\nmix = { append = 1 }\ntimeout = '1ms'")
                .with("fleet.latency", "2ms"),
            1);
    assertEquals(0, number(report, "goodput_per_s"));
    assertEquals(0, number(report, "unread_keys"));
  }

  /** One slow key, long batches, a flood at a new primary, and backlogs that a failover hid. */
  @ParameterizedTest
  @ValueSource(longs = {198, 3999, 5898, 511_096, 3_100_038_299L})
  void aDrawnOverloadEndsWithItsLoad(long seed) {
    Report report = run(Drawn.by(seed), seed);
    assertTrue(number(report, "refused") > 1000);
  }

  @TestFactory
  Stream<DynamicTest> anOverloadOfSlowCallsOnManyPartitionsEndsWithinASecond() {
    // Batches that outgrow their time show in only some seeds.
    return Seeds.sideBySide(1, 60, seed -> run(Drawn.by(35_005_199), seed));
  }

  @Test
  void soDoesOneBySixteenClientsWithALongTimeOut() {
    for (long seed = 1; seed <= 4; seed++) {
      run(Drawn.by(3_000_000_796L), seed);
    }
  }

  @Test
  void aPowerLossInSuchAnOverloadKeepsP4() {
    for (long seed : new long[] {1_200_012_895, 1_200_012_499, 1_200_012_596}) {
      run(Drawn.by(seed), seed);
    }
  }

  private static Report run(Scenario scenario, long seed) {
    Report report = new Simulation(scenario, Subject.inbox(), seed).run().report();
    assertEquals(List.of(), report.violations());
    return report;
  }

  private static double number(Report report, String name) {
    return Objects.requireNonNull(report.number(name));
  }
}
