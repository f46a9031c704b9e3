package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Member;
import dev.understudy.simulation.explore.Explorer;
import dev.understudy.workload.scenario.Scenario;
import java.util.List;
import org.junit.jupiter.api.Test;

class RebuildBesideAnEmptyLearnerTest {
  @Test
  void anIntactLearnerIsNotCountedAsLost() {
    long seed = 1_200_032_932;
    Scenario scenario = new Explorer(Subject.inbox(), null).scenario(seed);
    assertEquals(
        List.of(), new Simulation(scenario, Subject.inbox(), seed).run().report().violations());
  }

  /** The same by steps, since a change of timing can hide the bug from a seed. */
  @Test
  void norIsOneThatLostPowerBeforeItHeardOfThePartition() {
    try (Story story = new Story(1, "fleet.nodes", 4, "settings.copy_delay", "1s")) {
      story.client.append("before");
      story.stop(story.backups().get(0), Machine::powerLoss);
      story.await(() -> !story.config().learners().isEmpty());
      int learner = story.config().learners().get(0).node();
      List<Integer> members = story.config().members().stream().map(Member::node).toList();
      story.stop(learner, Machine::powerLoss);
      members.forEach(member -> story.stop(member, Machine::powerLoss));
      members.forEach(story::start);
      story.run(ofSeconds(2));

      RebuildTest.wipeManagers(story, 2);
      story.config().nodes().stream().filter(node -> !members.contains(node)).forEach(story::start);
      story.run(ofSeconds(5));
      new RebuildTest.Command(story).end(true);
      assertEquals(List.of("before"), story.client.bodies());
    }
  }
}
