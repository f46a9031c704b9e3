package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.operations.Event;
import dev.understudy.workload.report.Report;
import dev.understudy.workload.scenario.Scenario;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Primaries go where their calls would wait less. */
class BalanceByWaitTest {
  @Test
  void aSlowNodeShedsItsPrimariesAndGetsThemBackOnceItIsQuick() {
    try (BusyFleet fleet = new BusyFleet(1, 6)) {
      fleet.story.node(0).slowWorkers(60_000_000);
      fleet.story.run(ofSeconds(4));
      assertTrue(fleet.led(0) <= BusyFleet.EVEN_SHARE / 2, fleet.led(0) + " are left");

      fleet.story.node(0).slowWorkers(0);
      fleet.story.await(() -> fleet.led(0) >= BusyFleet.EVEN_SHARE - 4);
      assertTrue(fleet.longestWaitMillis(3) < 100);
    }
  }

  @Test
  void itDoesSoBesideALostZoneToo() {
    try (BusyFleet fleet = new BusyFleet(1, 6)) {
      fleet.loseZone(2);
      fleet.story.run(ofSeconds(3));
      long before = fleet.led(0);
      fleet.story.node(0).slowWorkers(60_000_000);
      fleet.story.run(ofSeconds(5));

      assertTrue(fleet.led(0) <= before / 2, fleet.led(0) + " of " + before + " are left");
    }
  }

  @Test
  void noPrimaryStopsForAMoveWhileNoManagerLeads() {
    try (BusyFleet fleet = new BusyFleet(1, 6)) {
      List<Config> before = fleet.configs();
      fleet.story.managers().forEach(Machine::pause);
      fleet.story.node(0).slowWorkers(60_000_000);

      assertTrue(fleet.longestWaitMillis(5) < 1000);
      assertEquals(before, fleet.configs());
    }
  }

  @Test
  void aRestartedNodeGetsItsShareBesideADeadOne() {
    try (BusyFleet fleet = new BusyFleet(1, 3)) {
      fleet.loaded = false;
      fleet.story.stop(0, Machine::kill);
      fleet.story.run(ofSeconds(3));
      fleet.story.stop(1, Machine::kill);
      fleet.story.start(1);
      fleet.story.await(() -> fleet.led(2) == 3 * BusyFleet.EVEN_SHARE);

      fleet.story.await(() -> fleet.led(2) - fleet.led(1) <= 6);
    }
  }

  @Test
  void aNodeWithAFarSlowerDiskGetsItsShareOnlyOnceThatIsQuick() {
    try (Story story =
        new Story(
            1, "fleet.racks", 2, "fleet.replicas", 2, "fleet.nodes", 2, "fleet.partitions", 4)) {
      BooleanSupplier leadsSome =
          () -> story.configs().anyMatch(each -> each.primary().node() == 0);
      story.stop(0, Machine::kill);
      story.await(() -> !leadsSome.getAsBoolean());
      story.start(0);
      story.node(0).drive().slow(ofMillis(300));
      for (int step = 0; step < 300; step++) {
        story.run(ofMillis(100));
        assertFalse(leadsSome.getAsBoolean());
      }
      assertTrue(story.configs().allMatch(each -> each.members().size() == 2));

      story.node(0).drive().slow(ofMillis(1));
      story.await(leadsSome);
    }
  }

  @Test
  void aNodeThatReturnsTakesItsShareInStepsAndTheHistorySaysSo() {
    try (BusyFleet fleet = new BusyFleet(1, 6)) {
      fleet.story.nodes().forEach(node -> node.slowWorkers(200_000));
      fleet.story.stop(0, Machine::kill);
      fleet.story.run(ofSeconds(1));
      fleet.story.start(0);
      fleet.story.await(() -> fleet.led(0) > 0);
      fleet.story.run(ofMillis(300));
      assertTrue(fleet.led(0) <= BusyFleet.EVEN_SHARE / 4, fleet.led(0) + " came at once");

      fleet.story.await(() -> fleet.led(0) >= BusyFleet.EVEN_SHARE - 2);
      fleet.story.run(ofSeconds(3));
      assertTrue(new StoryOperator(fleet.story).subjectsOf(Event.Kind.RECONFIGURED).contains(0));
    }
  }

  @Test
  void callsThatOutlastedAnAbsenceDoNotKeepPrimariesFromTheNode() {
    try (BusyFleet fleet = new BusyFleet(1, 6)) {
      Story story = fleet.story;
      int away = story.config("u0").primary().node();
      // The read sees a write that is not yet committed, so its answer waits for that.
      story.nodes().stream().filter(node -> node != story.node(away)).forEach(Machine::pause);
      story.client.send("append", "u0", "hello");
      story.client.send("unread", "u0");
      story.run(ofMillis(20));
      story.node(away).isolate();
      story.nodes().forEach(Machine::resume);
      story.run(ofSeconds(8));
      story.node(away).rejoin();
      story.await(() -> fleet.held(away) == 3 * BusyFleet.EVEN_SHARE);

      story.run(ofSeconds(5));
      assertTrue(fleet.led(away) >= BusyFleet.EVEN_SHARE / 2, fleet.led(away) + " came back");
    }
  }

  @Test
  void aColdNodeThatReplaysMuchIsNotGivenUp() {
    try (BusyFleet fleet = new BusyFleet(1, 6)) {
      fleet.story.run(ofSeconds(15));
      fleet.story.stop(0, Machine::kill);
      fleet.story.run(ofSeconds(2));
      fleet.story.node(0).scaleProcessorTime(150);
      fleet.story.start(0);
      fleet.story.await(() -> fleet.held(0) == 3 * BusyFleet.EVEN_SHARE);
      assertEquals(0, fleet.story.count(Seen.decidedOn(0, Event.Kind.NODE_BACK)));
      assertEquals(0, fleet.story.count(Seen.copyReceived()));
    }
  }

  /** With few users, it is a member of the other partitions long before it has caught up. */
  @ParameterizedTest
  @ValueSource(ints = {10, 150})
  void aNodeGetsNoPrimaryFromAPeerWithWhichItHasYetToCatchUp(int writesForEachUser) {
    try (Story story = new Story(1, "fleet.partitions", 600, "fleet.disk_mb_s", 20)) {
      story.stop(0, Machine::kill);
      for (int user = 0; user < 3000; user++) {
        story.client.send("append", "u" + user / writesForEachUser, "m".repeat(20_000));
        story.run(ofMillis(3));
      }
      story.start(0);
      story.await(() -> story.configs().anyMatch(config -> config.primary().node() == 0));

      long peersAhead =
          story
              .configs()
              .filter(config -> config.member(0) == null)
              .map(Config::primary)
              .distinct()
              .count();
      assertTrue(peersAhead < 2, "it is behind both");
    }
  }

  @Test
  void aGrownFleetEvensOutItsPrimaries() {
    try (Story story =
        new Story(
            1,
            "fleet.nodes",
            9,
            "fleet.racks",
            3,
            "fleet.partitions",
            450,
            "settings.copy_delay",
            "1s")) {
      for (int node = 0; node < 3; node++) {
        story.stop(node, Machine::kill);
        story.run(ofSeconds(15));
      }
      assertTrue(
          story
              .configs()
              .flatMap(config -> config.members().stream())
              .allMatch(member -> member.node() >= 3));

      IntStream.range(0, 3).forEach(story::start);
      story.run(ofSeconds(60));
      for (int node = 0; node < 9; node++) {
        int each = node;
        assertEquals(
            50,
            (double) story.configs().filter(config -> config.primary().node() == each).count(),
            5);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"rate = 700", "rate = 1020"})
  void nothingMovesAmongNodesThatAreEquallyBusy(String load) {
    assertEquals(0, run("users = 20_000; zipf = 0; " + load).number("reconfigurations"));
  }

  @Test
  void norAtTheirPeak() {
    nothingMovesAmongNodesThatAreEquallyBusy("in_flight = 200");
  }

  @Test
  void norIfOneOfThemIsHeldUpNowAndThen() {
    Report report =
        run(
            Scenario.parse(
                """
                fleet = { nodes = 3, partitions = 60 }
                workload = { users = 20_000, zipf = 0, in_flight = 300 }
                settings = { streams = 0, cpu_write = "600us", cpu_message = "100us" }
                [[fault]]
                at = "0s"
                do = "repeated_pauses"
                target = "node:0"
                gap = "1s"
                longest = "60ms"
                for = "10s"
                """));
    assertEquals(0, report.number("reconfigurations"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"rate = 2500", "in_flight = 1000"})
  void norIfAllAreHeldUpAlike(String load) {
    Report report =
        run(
            Scenario.parse(
                """
                fleet = { nodes = 6, racks = 6, partitions = 180 }
                [workload]
                users = 20_000
                zipf = 0
                %s
                mix = { append = 75, unread = 25 }
                duration = "15s"
                [settings]
                store = "memory"
                cpu_call = "1ms"
                cpu_write = "600us"
                cpu_message = "30us"
                [[fault]]
                do = "repeated_pauses"
                target = "nodes"
                gap = "400ms"
                longest = "120ms"
                """
                    .formatted(load)));
    assertEquals(0, report.number("reconfigurations"));
  }

  @Test
  void aNodeThatKeepsLosingTimeShedsBeforeItHasAQueue() {
    try (BusyFleet fleet = new BusyFleet(1, 6)) {
      fleet.story.nodes().forEach(each -> each.scaleProcessorTime(20));
      for (int stop = 0; stop < 60; stop++) {
        fleet.story.node(0).pause();
        fleet.story.run(ofMillis(50));
        fleet.story.node(0).resume();
        fleet.story.run(ofMillis(30));
      }
      assertTrue(fleet.led(0) <= BusyFleet.EVEN_SHARE / 4, fleet.led(0) + " are left");
      assertEquals(0, fleet.shortOfAMember());
    }
  }

  @Test
  void aNodeThatReturnsGetsItsShareThoughAllLoseTime() {
    try (BusyFleet fleet = new BusyFleet(1, 6)) {
      fleet.story.stop(0, Machine::kill);
      fleet.story.run(ofSeconds(1));
      fleet.story.start(0);
      fleet.story.nodes().forEach(each -> each.scaleProcessorTime(20));
      for (int stop = 0; stop < 200; stop++) {
        fleet.story.nodes().forEach(Machine::pause);
        fleet.story.run(ofMillis(35));
        fleet.story.nodes().forEach(Machine::resume);
        fleet.story.run(ofMillis(60));
      }
      assertTrue(fleet.led(0) >= BusyFleet.EVEN_SHARE - 4, fleet.led(0) + " came back");
    }
  }

  @Test
  void readsThatWaitForASlowBackupAreNoQueueAtTheirPrimary() {
    try (Story story = new Story(1, "fleet.nodes", 6, "fleet.racks", 6, "fleet.partitions", 60)) {
      int primary = story.config("u0").primary().node();
      List<String> users =
          IntStream.range(0, 200)
              .mapToObj(user -> "u" + user)
              .filter(user -> story.config(user).primary().node() == primary)
              .toList();
      story.nodes().forEach(node -> node.drive().slow(ofMillis(80)));
      story.run(ofSeconds(3));
      List<Config> before = story.configs().toList();
      for (int call = 0; call < 1000; call++) {
        story.client.send("append", users.get(call % users.size()), "hello");
        story.client.send("unread", users.get(call % users.size()));
        story.run(ofMillis(5));
      }
      assertEquals(before, story.configs().toList());
    }
  }

  @Test
  void aNodeThatKeepsLosingTimeGetsNothingBackUntilThatEnds() {
    try (BusyFleet fleet = new BusyFleet(1, 6)) {
      Machine node = fleet.story.node(0);
      node.slowWorkers(60_000_000);
      fleet.story.await(() -> fleet.led(0) == 0);
      node.slowWorkers(0);
      fleet.story.nodes().forEach(each -> each.scaleProcessorTime(20));
      for (int stop = 0; stop < 200; stop++) {
        node.pause();
        fleet.story.run(ofMillis(20));
        node.resume();
        fleet.story.run(ofMillis(27));
      }
      assertEquals(0, fleet.led(0));

      fleet.story.await(() -> fleet.led(0) >= BusyFleet.EVEN_SHARE - 4);
    }
  }

  @Test
  void hotKeysThatShareANodeArePartedAndThenStay() {
    String hot = "users = 3; zipf = 0; rate = 720";
    Report parted = run(hot);

    assertTrue(parted.number("write_p50_ms") < 50, parted.toText());
    assertTrue(parted.number("reconfigurations") <= 6, parted.toText());
  }

  @Test
  void aKeyThatMakesItsOwnQueueIsNotPassedRound() {
    Report report = run("users = 1; rate = 40; duration = '30s'", "20ms");
    assertEquals(0, report.number("reconfigurations"));
  }

  private static Report run(String load) {
    return run(load, "2500us");
  }

  private static Report run(String load, String call) {
    String text =
        "[fleet]; nodes = 3; partitions = 60; [workload]; %s; [settings]; cpu_call = '%s'";
    return run(Scenario.parse(text.formatted(load, call).replace("; ", "\n")));
  }

  private static Report run(Scenario scenario) {
    Report report = new Simulation(scenario, Subject.inbox(), 1).run().report();
    assertEquals(List.of(), report.violations());
    return report;
  }
}
