package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.simulation.explore.Explorer;
import dev.understudy.workload.scenario.Scenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RebuildBesideAnEmptyLearnerTest {
  @Test
  @ExpectedToFail(
      value = "a rebuild takes a learner that has stored nothing for one that has lost its copy",
      withExceptions = AssertionError.class)
  void anIntactLearnerIsNotCountedAsLost() {
    long seed = 1_200_032_932;
    Scenario scenario = new Explorer(Subject.inbox(), null).scenario(seed);
    assertEquals(
        List.of(), new Simulation(scenario, Subject.inbox(), seed).run().report().violations());
  }
}
