package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.workload.scenario.Scenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In this scenario the log is too short for the archiver, which takes hundreds of copies. */
class StormCheckTest {
  private static final long SEED = 9_700_006_036L;

  @Test
  void theArchiversBallastIsNoStorm() {
    assertEquals(List.of(), violations(Drawn.by(SEED)));
  }

  @Test
  void theOtherEventsStillCount() {
    List<String> found = violations(Drawn.by(SEED).with("settings.max_events", 200_000));
    assertTrue(found.stream().anyMatch(each -> each.startsWith("storm")), found::toString);
  }

  private static List<String> violations(Scenario scenario) {
    return new Simulation(scenario, Subject.inbox(), SEED).run().report().violations();
  }
}
