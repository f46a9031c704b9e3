package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Outcome;
import dev.understudy.node.link.PeerMessage.Heartbeat;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The reads of a stream's partitions wait side by side for the same followers. */
class StreamReadsTest {
  private static final String WOKEN = "a heartbeat wakes waiting reads";

  /** Old reads then wait for the far backup alone, and new ones for the near one too. */
  @Test
  void aHeartbeatWakesThemOnceWhicheverBackupEachWaitsFor() {
    try (Story story =
        new Story(
            1,
            "settings.store",
            "disk",
            "fleet.partitions",
            60,
            "settings.streams",
            1,
            "settings.lease",
            "0ms")) {
      story.client.append("x");
      story.node(story.backups().get(0)).degradeNetwork(0, ofMillis(10));
      story.node(story.backups().get(1)).degradeNetwork(0, ofMillis(40));
      Seen heartbeats = Seen.received(Heartbeat.class).on(story.node(story.primary()));

      List<StoryClient.Pending> reads = new ArrayList<>();
      for (int user = 0; user < 300; user++) {
        reads.add(story.client.send("unread", "u" + user));
        story.run(ofMillis(2));
        assertTrue(wakings(story) <= story.count(heartbeats), "a heartbeat woke them twice");
      }

      reads.forEach(read -> assertEquals(Outcome.OK, read.await()));
      assertTrue(wakings(story) > 10);
    }
  }

  private static long wakings(Story story) {
    Number count = story.world.coverage().counts().get(WOKEN);
    return count == null ? 0 : count.longValue();
  }
}
