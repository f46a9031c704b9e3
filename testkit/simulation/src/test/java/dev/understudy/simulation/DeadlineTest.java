package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Outcome;
import dev.understudy.emulator.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call is not run once its caller has given up, wherever it has waited. */
class DeadlineTest {
  private final Story story = new Story(1);
  private final StoryClient hasty = new StoryClient(story, ofMillis(100).toNanos());

  DeadlineTest() {
    hasty.append("first");
  }

  @AfterEach
  void close() {
    story.close();
  }

  @Test
  void aWriteThatHasWaitedInAPausedNodesSocketIsNotRun() {
    writeWhilePaused();
    assertEquals(List.of("first"), story.client.bodies());
  }

  @ParameterizedTest
  @ValueSource(ints = {-10_000, 10_000})
  void clocksThatDisagreeNeitherRefuseATimelyWriteNorLetALateOneRun(int ppm) {
    hasty.machine.clock().jump(Duration.ofHours(ppm));
    hasty.machine.clock().drift(ppm);
    story.run(ofSeconds(60));
    hasty.append("timely");
    writeWhilePaused();
    assertEquals(List.of("first", "timely"), story.client.bodies());
  }

  @Test
  void aWriteThatHasWaitedAtASlowWorkerIsNotRun() {
    try (Story slow = new Story(1, "settings.cpu_call", "40ms")) {
      StoryClient client = new StoryClient(slow, ofMillis(200).toNanos());
      client.append("first");
      for (int i = 0; i < 30; i++) {
        client.sendAppend("burst " + i);
      }
      slow.run(ofSeconds(5));
      int ran = slow.client.bodies().size() - 1;
      assertTrue(ran <= 200 / 40 + 1, ran + " writes of 40 ms cannot all have begun in 200 ms");
    }
  }

  private void writeWhilePaused() {
    Machine primary = story.node(story.primary());
    primary.pause();
    assertEquals(Outcome.UNKNOWN, hasty.sendAppend("late").await());
    primary.resume();
    story.run(ofSeconds(1));
  }
}
