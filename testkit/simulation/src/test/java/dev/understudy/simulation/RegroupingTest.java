package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Streams divide and merge by themselves, and no write is lost or copied for that. */
class RegroupingTest {
  private static final List<Integer> NODES = List.of(0, 1, 2);
  private static final List<String> USERS = IntStream.range(0, 40).mapToObj(n -> "u" + n).toList();

  /** Each node should lead two streams. */
  private static Story story(int partitions, int streams) {
    return new Story(
        1,
        "settings.store",
        "disk",
        "fleet.partitions",
        partitions,
        "settings.streams",
        streams,
        "settings.regroup",
        2);
  }

  /** An append gives the message's number, which shows that all earlier ones are there once. */
  private static void appendToAll(Story story, long number) {
    USERS.stream()
        .map(user -> story.client.send("append", user, "x".repeat(200)))
        .toList()
        .forEach(call -> assertEquals(number, call.result()));
  }

  private static List<Integer> sizes(Story story) {
    return story.configs().distinct().map(config -> config.partitions().size()).sorted().toList();
  }

  @Test
  void lonePartitionsAreGatheredWithNoCopy() {
    try (Story story = story(1200, 0)) {
      long written = 0;
      while (sizes(story).size() > 6) {
        appendToAll(story, ++written);
        assertTrue(story.world.nanos() < ofSeconds(30).toNanos(), () -> "still " + sizes(story));
        story.run(Duration.ofMillis(100));
      }
      assertEquals(List.of(200, 200, 200, 200, 200, 200), sizes(story));
      NODES.forEach(node -> story.stop(node, Machine::powerLoss));
      NODES.forEach(story::start);
      appendToAll(story, ++written);
      assertEquals(0, story.count(Seen.copyReceived()));
    }
  }

  @Test
  void aLargeStreamIsDivided() {
    try (Story story = story(60, 1)) {
      appendToAll(story, 1);
      story.await(() -> sizes(story).size() == 6);
      appendToAll(story, 2);
      assertEquals(List.of(10, 10, 10, 10, 10, 10), sizes(story));
      assertEquals(0, story.count(Seen.copyReceived()));
    }
  }
}
