package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Config;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures that no pause explains cost less than the suspicion time, and hiccups cost no role. */
class EarlyVerdictTest {
  private static final String CLUSTER =
      """
      [fleet]
      nodes = 12
      racks = 4
      partitions = 120
      [workload]
      rate = 1000
      warmup = "6s"
      duration = "6s"
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "power_loss | 'primary:u0' | 290",
        "isolate | 'primary:u0' | 290",
        "power_loss | 'rack:1' | 290",
        "power_loss | ['rack:1', 'manager:leader'] | 290",
        "pause | 'primary:u0' | 450",
        "stall_disk | 'primary:u0' | 600"
      })
  void aFailureIsOverBeforeItsTimeOut(String kind, String target, int limitMillis) {
    Report report = run(fault(1000, kind, target, 4000));
    assertTrue(number(report, "longest_write_wait_ms") < limitMillis, report.toText());
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 7})
  void aRackThatHoldsMostOfEverySurvivorsPeersIsGivenUpEarlyToo(int nodes) {
    String uneven = CLUSTER.replace("nodes = 12\nracks = 4", "nodes = " + nodes + "\nracks = 3");
    Report report = run(uneven, fault(1000, "power_loss", "'rack:0'", 4000));
    assertTrue(number(report, "longest_write_wait_ms") < 330, report.toText());
  }

  @Test
  void aNodeThatIsHeardButHearsNothingIsGivenUpByItsPeers() {
    Report report = run(fault(1000, "cut", "'all'", 4000) + "from = 'node:1'\none_way = true");
    assertTrue(number(report, "longest_write_wait_ms") < 1000, report.toText());
  }

  @Test
  void aCutIsSettledAsSoonAsTheSuspicionTimeIsUp() {
    Report report = run(fault(1000, "cut", "'primary:u0'", 4000) + "from = 'backup:u0'");
    assertTrue(number(report, "longest_write_wait_ms") < 520, report.toText());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "pause | 'primary:u0' | 330",
        "pause | 'rack:1' | 330",
        "isolate | 'primary:u0' | 140",
        "isolate | 'all' | 250",
        "isolate | 'all' | 350",
        "stall_disk | 'primary:u0' | 450",
        "stall_disk | 'nodes' | 4000"
      })
  void aHiccupMovesNothing(String kind, String target, int millis) {
    assertEquals(0, number(run(fault(1000, kind, target, millis)), "reconfigurations"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"'node:1'", "'rack:1'"})
  void aNodeThatHasLatelyBeenLateMayPauseForLonger(String target) {
    Report report = run(fault(1000, "pause", target, 250) + fault(3000, "pause", target, 550));
    assertEquals(0, number(report, "reconfigurations"));
  }

  @Test
  void aNodeThatHasLatelyBeenLateIsGivenUpAfterTheSuspicionTime() {
    Report report =
        run(fault(1000, "pause", "'node:1'", 250) + fault(2000, "pause", "'node:1'", 3000));
    assertTrue(number(report, "longest_write_wait_ms") < 750, report.toText());
  }

  @Test
  void anOutageThatOneRetransmissionMendsMovesNothingEvenOnQuietLinks() {
    StringBuilder blips = new StringBuilder();
    for (int node = 0; node < 10; node++) {
      blips.append(fault(510 * node, "isolate", "'node:" + node + "'", 200));
    }
    Report report = run(CLUSTER.replace("rate = 1000", "rate = 20"), blips.toString());
    assertEquals(0, number(report, "reconfigurations"));
  }

  @Test
  void aDiskThatHasStalledBeforeIsGivenUpAsSoon() {
    String habit = fault(1000, "stall_disk", "'node:1'", 450);
    Report report = run(habit + fault(3000, "stall_disk", "'node:1'", 1300));
    assertTrue(number(report, "longest_write_wait_ms") < 600, report.toText());
  }

  @Test
  void aBackupThatAnswersTheManagersALittleLateStillGetsItsShareOfThePrimaries() {
    try (Story story = new Story(1, "fleet.nodes", 3, "fleet.racks", 3, "fleet.partitions", 60)) {
      story.run(Duration.ofSeconds(3));
      story.stop(0, Machine::kill);
      story.run(Duration.ofMillis(190));
      story.node(2).pause();
      story.run(Duration.ofMillis(90));
      story.node(2).resume();
      story.run(Duration.ofMillis(500));
      Stream<Config> configs =
          IntStream.range(0, 1000).mapToObj(user -> story.config("u" + user)).distinct();
      assertEquals(30, configs.filter(config -> config.primary().node() == 2).count());
    }
  }

  private static String fault(int atMillis, String kind, String target, int forMillis) {
    return "[[fault]]\nat = '%dms'\ndo = '%s'\ntarget = %s\nfor = '%dms'\n"
        .formatted(atMillis, kind, target, forMillis);
  }

  private static Report run(String faults) {
    return run(CLUSTER, faults);
  }

  private static Report run(String cluster, String faults) {
    Report report =
        new Simulation(
                Scenario.parse(cluster + faults).with("settings.store", "memory"),
                Subject.inbox(),
                1)
            .run()
            .report();
    assertTrue(report.ok(), report.toText());
    return report;
  }

  private static double number(Report report, String name) {
    return Objects.requireNonNull(report.number(name));
  }
}
