package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.copyReceived;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.emulator.Machine;
import dev.understudy.state.runs.RunEngine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node whose partitions are spread over several workers. */
class WorkersTest {
  private static final int WORKERS = 3;
  private static final List<String> USERS = IntStream.range(0, 100).mapToObj(n -> "u" + n).toList();

  @Test
  void aStalledStoreHoldsUpNoOtherWorkerOfItsNode() {
    try (Story story = storyWithStoredMessages()) {
      int node = story.primary();
      int stalled = workerOf(story, Story.USER);
      String other =
          USERS.stream()
              .filter(user -> story.config(user).primary().node() == node)
              .filter(user -> workerOf(story, user) != stalled)
              .findFirst()
              .orElseThrow();
      story.node(node).slowWorkers(worker -> worker == stalled, ofDays(1).toNanos());
      StoryClient.Pending waiting = story.client.send("list", Story.USER, 40);
      story.run(ofSeconds(1).dividedBy(10));
      assertEquals(2L, story.client.send("append", other, "hi").result());
      assertEquals(node, story.config(other).primary().node());
      assertNull(waiting.outcome);
    }
  }

  @Test
  void everyStoreIsFoundAgainAfterAllNodesAreKilled() {
    try (Story story = storyWithStoredMessages()) {
      IntStream.range(0, 3).forEach(node -> story.stop(node, Machine::kill));
      IntStream.range(0, 3).forEach(story::start);
      USERS.forEach(user -> assertEquals(2L, story.client.send("append", user, "hi").result()));
      assertEquals(0, story.count(copyReceived()));
    }
  }

  /** The log is so small that the messages are only in the stores. */
  private static Story storyWithStoredMessages() {
    Story story =
        Story.withSmallLog(1, "disk", "2KB", "fleet.partitions", 12, "settings.workers", WORKERS);
    USERS.forEach(user -> story.client.send("append", user, "x".repeat(500)).result());
    IntStream.range(0, 40).forEach(number -> story.client.append("x".repeat(500)));
    story.run(ofSeconds(2));
    return story;
  }

  private static int workerOf(Story story, String user) {
    return RunEngine.workerOf(story.config(user).partition(), WORKERS);
  }
}
