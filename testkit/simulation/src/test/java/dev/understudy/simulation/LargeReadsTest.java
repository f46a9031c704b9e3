package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Outcome;
import dev.understudy.protocol.CallMessage;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A client asks for more than its connection carries. */
class LargeReadsTest {
  @Test
  void aWriteToAnotherPartitionOfTheNodeWaitsForOnlyAFewOfThem() {
    try (Story story = new Story(1, "fleet.partitions", 12, "fleet.network_mbit", 1000)) {
      String neighbour =
          Stream.iterate(0, number -> number + 1)
              .map(number -> "user" + number)
              .filter(user -> story.config(user).partition() != story.config().partition())
              .filter(user -> story.config(user).primary().equals(story.config().primary()))
              .findFirst()
              .orElseThrow();
      story.client.append("x".repeat(1 << 20));
      List<StoryClient.Pending> lists =
          Stream.generate(() -> story.client.send("list", Story.USER, 1)).limit(40).toList();
      story.run(Duration.ofMillis(30));

      story.client.send("append", neighbour, "hi").result();

      long answered = lists.stream().filter(list -> list.outcome != null).count();
      assertTrue(answered < 15, answered + " lists came first");
      lists.forEach(list -> assertEquals(Outcome.OK, list.await()));
    }
  }

  @Test
  void noneIsRunTwiceOnceTheirSizeIsKnown() {
    try (Story story = new Story(1, "fleet.network_mbit", 1000)) {
      story.client.append("x".repeat(1 << 20));
      story.client.send("list", Story.USER, 1).result();

      Stream.generate(() -> story.client.send("list", Story.USER, 1))
          .limit(40)
          .toList()
          .forEach(list -> assertEquals(Outcome.OK, list.await()));

      assertEquals(41, story.count(Seen.received(CallMessage.ReadRequest.class)));
    }
  }
}
