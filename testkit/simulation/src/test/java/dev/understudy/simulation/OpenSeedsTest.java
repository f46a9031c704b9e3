package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.simulation.explore.Explorer;
import dev.understudy.workload.scenario.Scenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Failures from exploration, as drawn. A change of timing can hide one without mending it. */
class OpenSeedsTest {
  @Test
  void aTimerSetByARunThatARecoveryBringsBackIsNotBlamed() {
    assertHold(1_200_019_262, 1_200_035_530, 1_300_000_317);
  }

  private static void assertHold(long... seeds) {
    for (long seed : seeds) {
      Scenario scenario = new Explorer(Subject.inbox(), null).scenario(seed);
      assertEquals(
          List.of(), new Simulation(scenario, Subject.inbox(), seed).run().report().violations());
    }
  }
}
