package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.env.Work;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Partitions that wait for their stream cost nothing at its ticks and commits. */
class WaitingPartitionsTest {
  private static final int CALLS = 500;

  private static Story story(String key, String value) {
    return new Story(
        1, "settings.store", "disk", "fleet.partitions", 5000, "settings.streams", 1, key, value);
  }

  private static void assertEachIsLookedAtOnce(
      Story story, Function<String, StoryClient.Pending> call) {
    List<StoryClient.Pending> calls =
        IntStream.range(0, CALLS).mapToObj(user -> call.apply("u" + user)).toList();
    calls.forEach(StoryClient.Pending::result);
    long looks = story.nodes().stream().mapToLong(node -> node.count(Work.PARTITION_LOOK)).sum();
    assertTrue(looks > CALLS / 2 && looks < 3 * CALLS / 2, looks + " looks");
  }

  @Test
  void writesWaitForTheEntriesOfAnEarlierTerm() {
    try (Story story = story("fleet.disk_sync", "80ms")) {
      story.client.append("committed");
      story.client.sendAppend("only logged");
      story.run(ofMillis(20));
      story.stop(story.primary(), Machine::kill);

      assertEachIsLookedAtOnce(story, user -> story.client.send("append", user, "hello"));
    }
  }

  @Test
  void readsWaitForARoundOfHeartbeats() {
    try (Story story = story("settings.lease", "0s")) {
      story.nodes().forEach(node -> node.degradeNetwork(0, ofMillis(10)));
      story.client.append("connected");

      assertEachIsLookedAtOnce(
          story,
          user -> {
            story.run(ofMillis(1));
            return story.client.send("unread", user);
          });
    }
  }
}
