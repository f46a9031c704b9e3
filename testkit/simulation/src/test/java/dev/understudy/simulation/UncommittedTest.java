package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.client.RequestId;
import dev.understudy.emulator.Machine;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A primary runs calls on writes that are not yet committed, and nobody may learn of those. */
class UncommittedTest {
  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void aReadAndARepeatWaitForTheWriteThatTheySaw(String store) {
    try (Story story = new Story(1, "settings.store", store)) {
      Machine backup = story.node(story.backups().get(0));
      RequestId id = story.client.client.newId();
      backup.pause();
      StoryClient.Pending write = story.client.sendAppend(id, "once");
      story.run(ofMillis(10));
      StoryClient.Pending repeat = new StoryClient(story).sendAppend(id, "once");
      StoryClient.Pending read = story.client.send("unread", Story.USER);
      story.run(ofMillis(50));
      assertNull(repeat.outcome);
      assertNull(read.outcome);

      backup.resume();

      assertEquals(List.of(1L, 1L, 1), List.of(write.result(), repeat.result(), read.result()));
      assertEquals(List.of("once"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void aWriteThatOnlyADeposedPrimaryRanLeavesNothingThere(String store) {
    try (Story story = new Story(1, "settings.store", store)) {
      int first = story.primary();
      List<Integer> backups = story.backups();
      StoryClient lost = new StoryClient(story);
      lost.append("kept");
      story.world.cut(List.of(story.node(first)), backups.stream().map(story::node).toList());
      story.world.cut(List.of(story.node(first)), story.managers());
      lost.sendAppend("lost");
      story.run(ofMillis(10));
      lost.machine.kill();
      story.await(() -> story.primary() != first);
      story.client.append("later");
      story.world.heal();
      story.awaitWhole(3);

      for (int backup : backups) {
        story.stop(backup, Machine::kill);
        story.client.append("without " + (backups.indexOf(backup) + 1));
      }

      assertEquals(first, story.primary());
      assertEquals(List.of("kept", "later", "without 1", "without 2"), story.client.bodies());
    }
  }
}
