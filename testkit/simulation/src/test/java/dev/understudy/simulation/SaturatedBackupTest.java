package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.simulation.StoryClient.Pending;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Writes that come while a backup's worker has more than its queue holds. */
class SaturatedBackupTest {
  private static final String BODY = "x".repeat(100_000);

  private final List<Long> refusalNanos = new ArrayList<>();

  @Test
  void theyWaitOutAMomentAndAreNotRefused() {
    try (Story story = new Story(1)) {
      story.client.append("first");
      story.client.client.onOverload(refusalNanos::add);
      int backup = story.backups().get(0);
      story.node(backup).slowWorkers(Duration.ofMillis(490).toNanos());
      List<Pending> flood = new ArrayList<>();
      for (int i = 0; i < 175; i++) {
        flood.add(story.client.sendAppend(BODY));
        story.run(Duration.ofMillis(2));
      }
      story.node(backup).slowWorkers(0);
      story.run(Duration.ofMillis(20));
      long startNanos = story.client.env.nanos();
      assertEquals(177, story.client.append("last"));
      long tookNanos = story.client.env.nanos() - startNanos;
      flood.forEach(Pending::result);
      assertTrue(tookNanos > 50_000_000, "it took only " + tookNanos + " ns");
      assertEquals(List.of(), refusalNanos);
    }
  }
}
