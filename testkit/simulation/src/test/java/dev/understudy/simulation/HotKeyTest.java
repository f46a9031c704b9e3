package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.KeyLoad;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A call does not wait for the backlog of another key on the same node. */
class HotKeyTest {
  private int answers;

  @ParameterizedTest
  @ValueSource(ints = {900, 5000})
  void aCallOvertakesMostOfAHotKeysBacklog(int backlog) {
    try (Story story = new Story(1, "fleet.partitions", 6, "settings.store", "disk")) {
      String neighbour =
          IntStream.range(0, 100)
              .mapToObj(number -> "u" + number)
              .filter(user -> story.config(user).primary().node() == story.primary())
              .filter(user -> story.config(user).partition() != story.config().partition())
              .findFirst()
              .orElseThrow();
      story.client.append("connects the client");
      List<StoryClient.Pending> hot =
          Stream.generate(() -> story.client.send("unread", Story.USER)).limit(backlog).toList();
      story.client.send("unread", neighbour).result();
      long ahead = hot.stream().filter(call -> call.outcome != null).count();
      assertTrue(ahead < 300, ahead + " calls of the hot key were answered first");
      hot.forEach(StoryClient.Pending::result);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFloodLeavesItsOwnPartitionsOtherKeysQuick(boolean sameClient) {
    try (Story story = new Story(1)) {
      StoryClient other = sameClient ? story.client : new StoryClient(story);
      longestOfSome(story, other);
      long usualNanos = longestOfSome(story, other);

      flood(story, 4096);
      longestOfSome(story, other);

      long nanos = longestOfSome(story, other);
      assertTrue(nanos < 2 * usualNanos, nanos + " ns, against " + usualNanos);

      // By then the flood's pace has risen as far as it can.
      for (long end = story.world.nanos() + 1_500_000_000L; story.world.nanos() < end; ) {
        nanos = longestOfSome(story, other);
      }
      assertTrue(nanos < 2 * usualNanos, nanos + " ns, against " + usualNanos);
    }
  }

  @Test
  void aKeyThatHasTheNodeToItselfIsNotHeldBack() {
    try (Story story = new Story(1)) {
      flood(story, 1000);
      story.run(Duration.ofMillis(200));
      assertTrue(answers > 10_000, answers + " answers");
    }
  }

  @Test
  void aPopularKeyThatItsNodeHasTimeForBuildsNoBacklog() {
    assertBuildsNoBacklog(25, 100);
  }

  @Test
  void norDoesAFarBusierOneOnAQuickMachine() {
    assertBuildsNoBacklog(80, 20);
  }

  private void assertBuildsNoBacklog(int callsEachMilli, int processorPercent) {
    try (Story story = new Story(1)) {
      story.nodes().forEach(node -> node.scaleProcessorTime(processorPercent));
      story.client.machine.scaleProcessorTime(processorPercent);
      byte[] unread = story.inbox.contract().method("unread").encode(Story.USER);
      String other =
          IntStream.range(0, 1000)
              .mapToObj(number -> "u" + number)
              .filter(user -> !user.equals(Story.USER))
              .filter(user -> story.config(user).primary().node() == story.primary())
              .findFirst()
              .orElseThrow();
      int sent = 0;
      for (int millis = 0; millis < 3000; millis++) {
        for (int call = 0; call < callsEachMilli; call++, sent++) {
          story.client.client.read(Story.USER, unread, (outcome, body) -> answers++);
        }
        story.client.send("unread", other);
        story.run(Duration.ofMillis(1));
      }
      assertTrue(sent - answers < 500, sent - answers + " calls are open");
    }
  }

  @ParameterizedTest
  @CsvSource({"memory, 0", "disk, 1"})
  void aHotKeyIsNamedWithItsRateWhileItIsHot(String store, int streams) {
    try (Story story = new Story(1, "settings.store", store, "settings.streams", streams)) {
      String hot = "\uD83D\uDD25".repeat(200);
      for (int call = 0; call < 2500; call++) {
        story.client.send("unread", hot);
        story.client.send("unread", "u" + call);
        story.run(Duration.ofMillis(4));
      }
      StoryOperator operator = new StoryOperator(story);
      List<KeyLoad> named = operator.status().hotPartitions().get(0).hotKeys();
      assertEquals(1, named.size());
      assertTrue(named.get(0).key().startsWith(hot.substring(0, 200) + "..."));
      assertEquals(250, (double) named.get(0).requestsPerSecond(), 125);
      story.run(Duration.ofSeconds(10));
      assertEquals(List.of(), operator.status().hotPartitions());
    }
  }

  private void flood(Story story, int calls) {
    byte[] append = story.inbox.contract().method("append").encode("hot", "m".repeat(200));
    for (int call = 0; call < calls; call++) {
      story.client.client.write(
          "hot",
          append,
          (outcome, body) -> {
            answers++;
            flood(story, 1);
          });
    }
  }

  private static long longestOfSome(Story story, StoryClient client) {
    long longest = 0;
    for (int call = 0; call < 30; call++) {
      long start = story.world.nanos();
      client.append("hello");
      longest = Math.max(longest, story.world.nanos() - start);
    }
    return longest;
  }
}
