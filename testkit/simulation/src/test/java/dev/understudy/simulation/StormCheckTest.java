package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.workload.scenario.Scenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In these scenarios the log is too short for the archiver, which copies again and again. */
class StormCheckTest {

  @ParameterizedTest
  @ValueSource(longs = {9_700_006_036L, 9_700_018_604L})
  void theArchiversBallastIsNoStorm(long seed) {
    assertEquals(List.of(), violations(Drawn.by(seed), seed));
  }

  @Test
  void theOtherEventsStillCount() {
    long seed = 9_700_006_036L;
    List<String> found = violations(Drawn.by(seed).with("settings.max_events", 200_000), seed);
    assertTrue(found.stream().anyMatch(each -> each.startsWith("storm")), found::toString);
  }

  private static List<String> violations(Scenario scenario, long seed) {
    return new Simulation(scenario, Subject.inbox(), seed).run().report().violations();
  }
}
