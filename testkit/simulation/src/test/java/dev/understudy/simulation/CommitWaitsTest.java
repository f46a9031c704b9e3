package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.protocol.CommitWaits;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CommitWaitsTest {
  @Test
  void theStatusShowsASlowCommitForAWhile() {
    try (Story story = new Story(1)) {
      story.client.append("connects the client");
      int backup = story.backups().get(0);
      story.node(backup).pause();
      StoryClient.Pending write = story.client.send("append", Story.USER, "waits");
      story.run(Duration.ofMillis(150));
      story.node(backup).resume();
      write.result();

      StoryOperator operator = new StoryOperator(story);
      CommitWaits seen = CommitWaits.NONE;
      for (int refresh = 0; refresh < 6; refresh++) {
        seen = seen.plus(operator.status().commitWaits());
        story.run(Duration.ofSeconds(2));
      }
      assertEquals(150_000, (double) seen.longestMicros(), 10_000);
      assertEquals(CommitWaits.NONE, operator.status().commitWaits());
    }
  }
}
