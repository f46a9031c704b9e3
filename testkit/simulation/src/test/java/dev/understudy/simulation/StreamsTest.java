package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.CallMessage.Locate;
import dev.understudy.protocol.CallMessage.Located;
import dev.understudy.protocol.CallMessage.StreamLocated;
import dev.understudy.protocol.wire.Levels;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cluster whose partitions are replicated in streams keeps the same promises. */
class StreamsTest {
  private static final List<Integer> NODES = List.of(0, 1, 2);
  private static final List<String> USERS = IntStream.range(0, 40).mapToObj(n -> "u" + n).toList();

  private static Story story() {
    return story("settings.workers", 1);
  }

  private static Story story(String key, Object value) {
    return Story.withSmallLog(
        1, "disk", "2KB", "fleet.partitions", 60, "settings.streams", 3, key, value);
  }

  /** An append gives the message's number, which shows that all earlier ones are there once. */
  private static void appendToAll(Story story, long number) {
    USERS.stream()
        .map(user -> story.client.send("append", user, "x".repeat(200)))
        .toList()
        .forEach(call -> assertEquals(number, call.result()));
  }

  @Test
  void aStreamFailsOverWithAllItsPartitions() {
    try (Story story = story()) {
      assertEquals(20, story.config().partitions().size());
      appendToAll(story, 1);
      int first = story.primary();

      story.stop(first, Machine::powerLoss);

      appendToAll(story, 2);
      assertNotEquals(first, story.primary());
      story.start(first);
      story.awaitWhole(3);
      appendToAll(story, 3);
    }
  }

  @Test
  void aClientHearsOfAFailoverOnceForEachStream() {
    try (Story story = story()) {
      appendToAll(story, 1);
      int first = story.primary();
      List<String> moved =
          USERS.stream().filter(user -> story.config(user).primary().node() == first).toList();
      story.stop(first, Machine::kill);
      assertEquals(2L, story.client.send("append", moved.get(0), "x").result());
      story.run(ofSeconds(2));
      long questions = story.count(Seen.sent(Locate.class));

      moved.stream()
          .skip(1)
          .forEach(user -> assertEquals(2L, story.client.send("append", user, "x").result()));

      assertTrue(moved.size() > 5);
      assertEquals(questions, story.count(Seen.sent(Locate.class)));
      assertEquals(0, story.count(Seen.sent(Located.class)));
    }
  }

  /** It would close a connection on which it got a message of a later level. */
  @Test
  void aReleasedClientFollowsAFailover() {
    try (Story story = story()) {
      story.world.install(Levels.SECOND);
      StoryClient released = new StoryClient(story);
      assertEquals(1L, released.send("append", Story.USER, "x").result());

      story.stop(story.primary(), Machine::kill);

      assertEquals(2L, released.send("append", Story.USER, "x").result());
      assertEquals(0, story.count(Seen.sent(StreamLocated.class)));
    }
  }

  /** With a log of the usual size nothing is flushed, so each term begins with a replay. */
  @Test
  void aBlackoutLosesNothing() {
    try (Story story =
        new Story(1, "settings.store", "disk", "fleet.partitions", 60, "settings.streams", 3)) {
      for (int round = 1; round <= 3; round++) {
        appendToAll(story, round);
        NODES.forEach(node -> story.stop(node, Machine::powerLoss));
        NODES.forEach(story::start);
      }
      appendToAll(story, 4);
    }
  }

  @Test
  void aWriteThatMeetsATakeoverRunsBehindEarlierTerms() {
    try (Story story = story("fleet.disk_sync", "50ms")) {
      appendToAll(story, 1);

      // The backups have yet to hear of the last commit.
      story.stop(story.primary(), Machine::kill);

      appendToAll(story, 2);
    }
  }

  @Test
  void anEmptiedNodeGetsACopyOfEachStream() {
    try (Story story = story()) {
      appendToAll(story, 1);
      for (int node : NODES) {
        story.wipe(node);
        story.start(node);
        story.run(ofSeconds(20));
        story.awaitWhole(3);
      }
      assertTrue(story.count(Seen.copyReceived()) >= 9);
      appendToAll(story, 2);
    }
  }
}
