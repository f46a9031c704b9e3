package dev.understudy.simulation;

import static dev.understudy.simulation.BusyFleet.EVEN_SHARE;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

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
      assertWaitsUnder(1000, fleet, 4);
    }
  }

  private static void assertWaitsUnder(long millis, BusyFleet fleet, int seconds) {
    long waited = fleet.longestWaitMillis(seconds);
    assertTrue(waited < millis, "a write waited " + waited + " ms");
  }
}
