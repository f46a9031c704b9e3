package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.state.runs.StoreFiles;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A state that a recovery gave up is still on the disk after a crash. */
class ReturningStateTest {
  @Test
  void itDoesNotCostAMemberItsCopyAtTheNextCrash() {
    try (Story story = Story.withSmallLog(1, "disk", "2KB")) {
      for (int i = 0; i < 60; i++) {
        story.client.append("given up " + i);
      }
      story.run(Duration.ofSeconds(10));
      int keeper = story.backups().get(0);
      int source = story.primary();
      story.backups().forEach(node -> story.stop(node, Machine::powerLoss));
      story.wipe(source);
      story.start(source);
      story.run(Duration.ofSeconds(8));
      StoryOperator operator = new StoryOperator(story);
      Recovery offer = operator.ask(new Recover(0, 0), Recovery.class);
      operator.ask(new Recover(0, offer.version()), Recovery.class);

      // Twice it logs the new history, and loses power before its store has erased the old one.
      for (int crashes = 0; crashes < 2; crashes++) {
        story.node(keeper).drive().freezeName(StoreFiles.LIST);
        story.start(keeper);
        story.run(Duration.ofSeconds(2));
        story.stop(keeper, Machine::powerLoss);
      }
      story.node(keeper).drive().heal();
      story.start(keeper);
      story.run(Duration.ofSeconds(3));
      story.client.append("new");

      assertEquals(List.of("new"), story.client.bodies());
    }
  }
}
