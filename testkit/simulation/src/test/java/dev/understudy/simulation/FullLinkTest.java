package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.node.link.PeerMessage;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What callers wait for gets the most out of a link that carries little. */
class FullLinkTest {
  @Test
  void aCopyForWhichWritesWaitKeepsALongPathBusy() {
    double millis = LongStream.range(0, 4).map(FullLinkTest::copyMillis).average().orElseThrow();
    assertTrue(millis < 3300, "it took " + millis + " ms");
  }

  @Test
  void aThirdCopyLeavesAFullLinkAloneAndJoinsLater() {
    try (Story story = new Story(1, "fleet.ballast", "2MB")) {
      story.client.append("before");
      int third = story.backups().get(0);
      story.wipe(third);
      story.await(() -> story.config().members().size() == 2);
      story.node(third).limitNetwork(8);
      story.start(third);
      story.awaitEvent(Seen.sent(PeerMessage.Ack.class).on(story.node(third)));
      story.run(ofMillis(200));
      Seen large = Seen.sent(PeerMessage.Prepare.class, it -> it.entries().weightBytes() > 100_000);
      int writes = 50;
      for (int write = 0; write < writes; write++) {
        story.client.append("x".repeat(100_000));
      }
      long toTheThird = story.count(large) - writes;
      assertTrue(toTheThird < writes / 2, toTheThird + " writes queue for it");
      story.run(ofSeconds(5));
      story.awaitWhole(3);
      assertEquals(List.of(), story.config().learners());
    }
  }

  private static long copyMillis(long seed) {
    try (Story story =
        new Story(
            seed,
            "fleet.replicas",
            2,
            "fleet.racks",
            2,
            "fleet.nodes",
            2,
            "fleet.partitions",
            4,
            "fleet.ballast",
            "1MB")) {
      story.client.append("before");
      int emptied = story.backups().get(0);
      story.wipe(emptied);
      story.node(story.primary()).degradeNetwork(0, ofMillis(100));
      story.start(emptied);
      long fromNanos = story.world.nanos();
      story.await(() -> story.count(Seen.copyReceived()) == 4);
      return (story.world.nanos() - fromNanos) / 1_000_000;
    }
  }
}
