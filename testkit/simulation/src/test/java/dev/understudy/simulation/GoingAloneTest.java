package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Config;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** When a partition may save writes on one machine (rule 1). */
class GoingAloneTest {
  @Test
  void readsDoNotCountTowardsTheWaitOfAWrite() {
    try (Story story = new Story(1)) {
      story.client.append("on three disks");
      story.backups().forEach(backup -> story.stop(backup, Machine::kill));
      // The managers confirm each read so slowly that one is always waiting.
      story.managers().forEach(manager -> manager.drive().slow(ofMillis(50)));
      readFor(story, ofSeconds(12), ofMillis(10));
      assertWaitsAndGoesOnAlone(story);
    }
  }

  private static void readFor(Story story, Duration time, Duration gap) {
    for (long read = 0; read < time.dividedBy(gap); read++) {
      story.client.send("unread", Story.USER);
      story.run(gap);
    }
    assertNotEquals(Config.Solo.TAKEN, story.config().solo());
  }

  private static void assertWaitsAndGoesOnAlone(Story story) {
    StoryClient.Pending write = story.client.sendAppend("alone");
    story.run(ofMillis(7500));
    assertNull(write.outcome, "saved on one disk too soon");
    story.run(ofMillis(7500));
    assertEquals(Config.Solo.TAKEN, story.config().solo());
    assertEquals(2L, write.result());
  }
}
