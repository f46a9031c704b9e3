package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.simulation.explore.Explorer;
import dev.understudy.workload.scenario.Scenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RecoveredTimersTest {
  @Test
  @ExpectedToFail(
      value = "the model reruns a write with the clock of the run that was given up",
      withExceptions = AssertionError.class)
  void aTimerSetByARunThatARecoveryBringsBackIsNotBlamed() {
    for (long seed : new long[] {1_200_019_262, 1_200_035_530}) {
      Scenario scenario = new Explorer(Subject.inbox(), null).scenario(seed);
      assertEquals(
          List.of(), new Simulation(scenario, Subject.inbox(), seed).run().report().violations());
    }
  }
}
