package dev.understudy.simulation;

import static dev.understudy.simulation.BusyFleet.EVEN_SHARE;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.marks.ExpectedToFail;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.operations.Event;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine that cannot carry its share gets only what it has shown that it can. */
class SlowMachineTest {
  @Test
  void itIsSoonRelievedAndRegainsItsPrimariesOnlyUnderLoad() {
    try (BusyFleet fleet = new BusyFleet(1, 6)) {
      fleet.story.node(0).scaleProcessorTime(300);
      assertWaitsUnder(1000, fleet, 5);
      assertEquals(0, fleet.led(0));

      fleet.loaded = false;
      fleet.story.run(ofSeconds(30));
      assertEquals(0, fleet.led(0));
      assertEquals(0, fleet.shortOfAMember());

      fleet.loaded = true;
      fleet.story.node(0).scaleProcessorTime(100);
      fleet.story.await(() -> fleet.led(0) >= EVEN_SHARE - 1);
    }
  }

  @Test
  void loadThatReturnsAfterALullMeetsNoSlowPrimary() {
    try (BusyFleet fleet = new BusyFleet(1, 6)) {
      fleet.story.node(0).scaleProcessorTime(300);
      fleet.story.run(ofSeconds(5));
      fleet.loaded = false;
      fleet.story.run(ofSeconds(30));

      fleet.loaded = true;
      assertWaitsUnder(1000, fleet, 5);
      assertEquals(0, fleet.led(0));
    }
  }

  @Test
  void oneWhoseWritesAreSlowToRunIsRelievedThoughItHasNoQueue() {
    try (BusyFleet fleet = new BusyFleet(1, 6)) {
      fleet.story.node(0).slowWorkers(60_000_000);
      assertWaitsUnder(1000, fleet, 4);

      assertWaitsUnder(100, fleet, 3);
      assertEquals(0, fleet.shortOfAMember());
    }
  }

  /** Peers that are 70% busy once made any queue look like chance. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itIsAlsoRelievedBesideBusyPeers(long seed) {
    try (BusyFleet fleet = new BusyFleet(seed, 9, "settings.cpu_call", "7ms")) {
      fleet.story.node(0).scaleProcessorTime(190);
      assertWaitsUnder(750, fleet, 2);
      assertWaitsUnder(300, fleet, 2);
    }
  }

  /** With quick calls, its own queue is kept short. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void soIsOneWhoseQueueStandsInItsClients(long seed) {
    try (BusyFleet fleet = new BusyFleet(seed, 6, "settings.cpu_call", "700us")) {
      fleet.writesForEachNode = 1000;
      fleet.story.run(ofSeconds(1));
      fleet.story.node(0).scaleProcessorTime(165);
      assertWaitsUnder(1700, fleet, 4);
      assertWaitsUnder(400, fleet, 1);
    }
  }

  @Test
  void oneThatFailsItsTryIsReplacedAndNoWriteWaitsForThat() {
    try (BusyFleet fleet = new BusyFleet(1, 6)) {
      fleet.story.node(0).scaleProcessorTime(500);
      assertWaitsUnder(1500, fleet, 3);

      assertWaitsUnder(100, fleet, 30);
      assertEquals(0, fleet.held(0));
      assertEquals(0, fleet.shortOfAMember());
    }
  }

  @Test
  void oneThatItsHostKeepsStoppingIsReplaced() {
    try (BusyFleet fleet = new BusyFleet(1, 6)) {
      fleet.steal(fleet.story.node(0));
      assertWaitsUnder(1000, fleet, 5);

      assertWaitsUnder(100, fleet, 20);
      assertEquals(0, fleet.held(0));
      assertEquals(0, fleet.shortOfAMember());
    }
  }

  @Test
  void oneThatRecoversCostsNoCopy() {
    try (BusyFleet fleet = new BusyFleet(1, 6)) {
      fleet.story.node(0).scaleProcessorTime(500);
      fleet.story.await(() -> fleet.held(0) == 0);
      fleet.story.node(0).scaleProcessorTime(100);
      fleet.story.run(ofSeconds(10));

      fleet.story.await(() -> fleet.held(0) == 3 * EVEN_SHARE);
      assertEquals(0, fleet.story.count(Seen.copyReceived()));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 11})
  void aZoneThatIsLostBesideItCostsUnderASecond(int secondsLater) {
    try (BusyFleet fleet = new BusyFleet(1, 9)) {
      fleet.story.node(0).scaleProcessorTime(500);
      fleet.story.await(() -> fleet.held(0) == 0);
      fleet.story.run(ofSeconds(secondsLater));

      fleet.loseZone(1);
      assertWaitsUnder(1000, fleet, 1);
      for (Config config : fleet.configs()) {
        long sound =
            Arrays.stream(config.holderIds()).filter(node -> node != 0 && node % 3 != 1).count();
        assertTrue(sound >= 2, "it depends on the slow node: " + config);
      }
      assertWaitsUnder(1000, fleet, 4);
    }
  }

  @Test
  void oneThatIsBackButFarBehindWithApplyingIsASecondCopy() {
    try (BusyFleet fleet = new BusyFleet(1, 9)) {
      fleet.story.cluster.nodes.get(0).hold(Machine::kill);
      fleet.story.run(ofSeconds(5));
      fleet.story.cluster.nodes.get(0).release();
      fleet.story.node(0).scaleProcessorTime(350);
      fleet.story.run(ofSeconds(3));
      assertEquals(0, fleet.held(0));

      fleet.loseZone(1);
      assertWaitsUnder(2000, fleet, 5);
    }
  }

  /** It is aside, on trial, and being replaced. */
  @ParameterizedTest
  @ValueSource(ints = {5, 11, 25})
  void itIsTheSecondCopyWhileAnotherWouldTakeLong(int secondsLater) {
    try (BusyFleet fleet =
        new BusyFleet(1, 9, "settings.cpu_write", "600us", "fleet.ballast", "500MB")) {
      fleet.story.node(0).scaleProcessorTime(500);
      fleet.story.await(() -> fleet.held(0) == 0);
      fleet.story.run(ofSeconds(secondsLater));
      assertTrue(fleet.shortOfAMember() > EVEN_SHARE);

      fleet.loseZone(1);
      assertWaitsUnder(2000, fleet, 5);
      assertTrue(fleet.configs().stream().allMatch(config -> config.lastingMembers() >= 2));
    }
  }

  @Test
  void itIsAlsoRelievedWhileAZoneIsOut() {
    try (BusyFleet fleet = new BusyFleet(1, 9)) {
      fleet.story.nodes().forEach(node -> node.scaleProcessorTime(60));
      fleet.loseZone(1);
      fleet.story.run(ofSeconds(4));

      fleet.story.node(0).slowWorkers(60_000_000);
      assertWaitsUnder(1000, fleet, 5);
      assertEquals(0, fleet.led(0));
      assertWaitsUnder(100, fleet, 3);
    }
  }

  @Test
  void aFailoverDoesNotUndoItsRelief() {
    try (BusyFleet fleet = new BusyFleet(1, 9)) {
      fleet.story.node(0).slowWorkers(60_000_000);
      fleet.story.await(() -> fleet.led(0) == 0);
      assertEquals(0, fleet.shortOfAMember());

      fleet.loseZone(1);
      assertWaitsUnder(1000, fleet, 1);
      assertEquals(0, fleet.led(0));
    }
  }

  @Test
  void oneThatNobodyHasCalledKeepsItsPrimaries() {
    try (Story story = new Story(1, "fleet.nodes", 6, "fleet.racks", 6, "fleet.partitions", 120)) {
      for (int burst = 0; burst < 60; burst++) {
        story.node(0).pause();
        story.run(ofMillis(150));
        story.node(0).resume();
        story.run(ofMillis(50));
      }
      story.run(ofSeconds(4));
      assertEquals(
          0, story.count(Seen.decided(Event.Kind.NODE_SATURATED, Event.Kind.RECONFIGURED)));
    }
  }

  @Test
  @ExpectedToFail(
      value = "its queue grows for as long as it takes to tell it from a passing stall",
      with = "^a write waited [0-9]{3,4} ms")
  void oneThatTurnsSlowCostsNoMoreThanOneThatDies() {
    for (long seed = 1; seed <= 20; seed++) {
      try (BusyFleet fleet = new BusyFleet(seed, 9)) {
        fleet.story.node(0).scaleProcessorTime(350);
        assertWaitsUnder(600, fleet, 5);
      }
    }
  }

  private static void assertWaitsUnder(long millis, BusyFleet fleet, int seconds) {
    long waited = fleet.longestWaitMillis(seconds);
    assertTrue(waited < millis, "a write waited " + waited + " ms");
  }
}
