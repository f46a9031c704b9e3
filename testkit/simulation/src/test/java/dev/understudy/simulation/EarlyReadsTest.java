package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.client.Outcome;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A read waits for the commit of those writes that it may have seen, and of no others. */
class EarlyReadsTest {
  private static Story withAFarBackup(String store, int streams, String state) {
    Story story =
        new Story(
            1,
            "settings.early_reads",
            true,
            "settings.store",
            store,
            "settings.streams",
            streams,
            "settings.inbox_state",
            state);
    story.client.append("first");
    story.node(story.backups().get(0)).degradeNetwork(0, ofMillis(20));
    story.run(ofMillis(500));
    return story;
  }

  @ParameterizedTest
  @CsvSource({"memory, 0", "disk, 0", "disk, 1"})
  void aReadPassesAWriteToAnotherGroup(String store, int streams) {
    try (Story story = withAFarBackup(store, streams, "store")) {
      StoryClient.Pending write = story.client.sendAppend("second");
      StoryClient.Pending count = story.client.send("unread", Story.USER);
      StoryClient.Pending page = story.client.send("list", Story.USER, 5);

      assertEquals(0, story.client.send("unread", "bob").result());
      assertEquals(List.of(), story.client.send("list", "bob", 5).result());
      assertNull(write.outcome);
      assertNull(count.outcome);
      assertNull(page.outcome);

      assertEquals(2, count.result());
      assertEquals(2, ((List<?>) page.result()).size());
      assertEquals(Outcome.OK, write.await());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"key", "heap"})
  void aReadOfAStateInFieldsWaitsForEveryWrite(String state) {
    try (Story story = withAFarBackup("memory", 0, state)) {
      StoryClient.Pending write = story.client.sendAppend("second");
      story.run(ofMillis(2));
      StoryClient.Pending other = story.client.send("unread", "bob");
      story.run(ofMillis(10));

      assertNull(write.outcome);
      assertNull(other.outcome);
      assertEquals(0, other.result());
    }
  }
}
