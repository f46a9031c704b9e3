package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.protocol.Member;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node that a partition no longer names returns with the only copy that is left. */
class ReturningKeeperTest {
  @Test
  void aDryRunNamesItsCopyAFewSecondsLater() {
    assertEquals(2, recoverAfter(Duration.ofSeconds(3)).lastIndex());
  }

  @Test
  void aDryRunNamesItsCopyAtOnce() {
    assertEquals(2, recoverAfter(Duration.ofMillis(100)).lastIndex());
  }

  /** Gives the dry run. */
  private static Recovery recoverAfter(Duration sinceReturn) {
    try (Story story = new Story(1, "fleet.nodes", 4, "settings.copy_delay", "1s")) {
      story.client.append("kept");
      int keeper = story.backups().get(0);
      story.node(keeper).pause();
      story.await(() -> !story.config().nodes().contains(keeper));
      List<Integer> members = story.config().members().stream().map(Member::node).toList();
      members.forEach(story::wipe);
      members.forEach(story::start);
      story.run(Duration.ofSeconds(5));
      story.node(keeper).resume();
      story.run(sinceReturn);
      StoryOperator operator = new StoryOperator(story);
      Recovery offer = operator.ask(new Recover(0, 0), Recovery.class);

      operator.ask(new Recover(0, offer.version()), Recovery.class);
      assertEquals(List.of("kept"), story.client.bodies());
      return offer;
    }
  }
}
