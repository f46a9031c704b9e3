package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A primary that its peers hear, and that cannot reach the managers. Its commits wait for each boot
 * that it has proposed as a member, until the managers answer.
 */
class UnheardProposalTest {
  @ParameterizedTest
  @CsvSource({"3, 1", "3, 10", "2, 1", "2, 10"})
  void itIsReplacedWhenABackupHasRestartedTwice(int replicas, int gapSeconds) {
    try (Story story = new Story(1, "fleet.replicas", replicas)) {
      story.client.append("before");
      int backup = story.backups().get(0);
      cutPrimaryFromManagers(story);
      restart(story, backup);
      story.run(ofSeconds(gapSeconds));
      restart(story, backup);
      assertEquals(2L, story.client.append("after"));
    }
  }

  @Test
  void itIsReplacedWhenAProposedLearnerHasRestarted() {
    try (Story story = new Story(1)) {
      int learner = story.backups().get(0);
      story.stop(learner, Machine::kill);
      story.client.append("before");
      story.start(learner);
      story.await(() -> !story.config().learners().isEmpty());
      story.run(ofMillis(5));
      cutPrimaryFromManagers(story);
      story.run(ofSeconds(3));
      assertEquals(1, story.config().learners().size());
      restart(story, learner);
      assertEquals(2L, story.client.append("after"));
    }
  }

  @Test
  void itKeepsItsRoleWhileItHasNothingToPropose() {
    try (Story story = new Story(1)) {
      int primary = story.primary();
      cutPrimaryFromManagers(story);
      story.run(ofSeconds(12));
      assertEquals(1L, story.client.append("served"));
      assertEquals(primary, story.primary());
    }
  }

  private static void cutPrimaryFromManagers(Story story) {
    story.world.cut(List.of(story.node(story.primary())), story.managers());
  }

  private static void restart(Story story, int node) {
    story.stop(node, Machine::kill);
    story.start(node);
    story.run(ofMillis(50));
  }
}
