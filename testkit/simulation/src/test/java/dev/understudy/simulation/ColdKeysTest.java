package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.sent;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.CallMessage.Response;
import dev.understudy.protocol.CallMessage.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A call that waits for the disk delays only its own key, although all share one partition. */
class ColdKeysTest {
  private static final String WARM = "w";
  private static final long MESSAGES = 3;
  private static final long PROMPT_NANOS = ofMillis(15).toNanos();

  @ParameterizedTest
  @CsvSource({"store, 0", "store, 1", "own, 1", "key, 1"})
  void otherKeysPassAndItsOwnCallsKeepTheirOrder(String inboxState, int streams) {
    try (Story story =
        storyWithColdUsers(200, "settings.inbox_state", inboxState, "settings.streams", streams)) {
      List<StoryClient.Pending> appends = new ArrayList<>();
      for (long round = 1; round <= 5; round++) {
        appends.add(story.client.sendAppend("one"));
        appends.add(story.client.sendAppend("two"));
        assertWarmUserIsServed(story, round);
      }
      StoryClient.Pending unread = story.client.send("unread", Story.USER);
      assertNull(appends.get(0).outcome);

      for (int i = 0; i < appends.size(); i++) {
        assertEquals(MESSAGES + 1 + i, appends.get(i).result());
      }
      assertEquals((int) MESSAGES + appends.size(), unread.result());
    }
  }

  @Test
  void coldCallsBeyondTheirRoomAreRefusedWhileCachedOnesAreServed() {
    try (Story story = storyWithColdUsers(400, "settings.store_cache", "2MB")) {
      List<StoryClient> flood = Stream.generate(() -> new StoryClient(story)).limit(8).toList();
      List<StoryClient.Pending> lists =
          IntStream.range(0, 400)
              .mapToObj(user -> flood.get(user % 8).send("list", nameOf(user), 9))
              .toList();
      story.run(ofMillis(10));

      long refused = story.count(sent(Response.class, each -> each.status() == Status.OVERLOADED));
      assertTrue(refused >= 200 && refused <= 400 - 64, refused + " were refused");
      assertWarmUserIsServed(story, 1);
      lists.forEach(list -> assertEquals(MESSAGES, ((List<?>) list.result()).size()));
    }
  }

  @Test
  void aPrimaryThatStepsDownSendsItsParkedCallsElsewhereAtOnce() {
    try (Story story = storyWithColdUsers(200)) {
      int first = story.primary();
      story.node(first).slowBlockingReads(ofSeconds(2).toNanos());
      StoryClient.Probe probe = story.client.probe(first);
      probe.read();
      StoryClient.Pending append = story.client.sendAppend("parked");
      story.run(ofMillis(10));
      assertEquals(List.of(), probe.answers);

      long start = story.world.nanos();
      story.node(first).pause();
      story.await(() -> story.primary() != first);
      story.node(first).resume();
      story.await(() -> !probe.answers.isEmpty());
      assertEquals(List.of(Status.NOT_PRIMARY), probe.answers);
      assertEquals(MESSAGES + 1, append.result());
      assertTrue(story.world.nanos() - start < ofMillis(1500).toNanos());
    }
  }

  @ParameterizedTest
  @CsvSource({"store, false", "own, true", "key, false"})
  void allPromisesHoldOnColdData(String inboxState, boolean hasAllFeatures) {
    NarrowExcusesTest.assertHolds(
        NarrowExcusesTest.with("fault = [{ at = '3s', do = 'restart', target = 'primary:u0' }]")
            .with("workload.rate", 600)
            .with("settings.store", "disk")
            .with("settings.segment_bytes", "8KB")
            .with("settings.checkpoint_bytes", "8KB")
            .with("settings.cold_reads", "1ms")
            .with("settings.inbox_state", inboxState)
            .with("settings.inbox_messages", hasAllFeatures)
            .with("settings.inbox_timers", hasAllFeatures)
            .with("settings.inbox_events", hasAllFeatures),
        "a call waits behind one that waits for the disk");
  }

  private static void assertWarmUserIsServed(Story story, long round) {
    long start = story.world.nanos();
    assertEquals(1 + round, story.client.send("append", WARM, "hi").result());
    assertEquals(1 + (int) round, story.client.send("unread", WARM).result());
    assertTrue(story.world.nanos() - start < PROMPT_NANOS);
  }

  /**
   * Groups sort by length, and these lie on both sides of the story's user, so nothing else brings
   * its block in.
   */
  private static String nameOf(int user) {
    return (user % 2 == 0 ? "a" : "after") + user;
  }

  /** Each read of the primary's takes 200 ms. */
  private static Story storyWithColdUsers(int users, Object... keysAndValues) {
    Story story = Story.withSmallLog(1, "disk", "64KB", keysAndValues);
    // These come first, so they end up in the largest run.
    LongStream.range(0, MESSAGES).forEach(each -> story.client.append("x".repeat(900)));
    for (int round = 0; round < MESSAGES; round++) {
      IntStream.range(0, users)
          .mapToObj(user -> story.client.send("append", nameOf(user), "x".repeat(900)))
          .toList()
          .forEach(StoryClient.Pending::result);
    }
    story.run(ofSeconds(90));
    IntStream.range(0, 3).forEach(each -> story.stop(each, Machine::kill));
    IntStream.range(0, 3).forEach(story::start);
    story.run(ofSeconds(20));
    assertEquals(1L, story.client.send("append", WARM, "hi").result());
    assertEquals(1, story.client.send("unread", WARM).result());
    story.node(story.primary()).slowBlockingReads(ofMillis(200).toNanos());
    return story;
  }
}
