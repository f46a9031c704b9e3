package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Config;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @ParameterizedTest
  @CsvSource({"10, false", "60, true"})
  void aMachineThatIsOpeningItsDiskIsWaitedForWhileThereIsTime(int seconds, boolean goesAlone) {
    try (Story story = new Story(1)) {
      story.client.append("on three disks");
      int starting = story.backups().get(0);
      story.backups().forEach(backup -> story.stop(backup, Machine::kill));
      Drive disk = story.node(starting).drive();
      story.start(starting);
      story.await(story.node(starting)::isRunning);
      disk.stall(true);
      story.world.after(ofSeconds(seconds), () -> disk.stall(false));
      assertEquals(2L, story.client.append("after"));
      assertEquals(goesAlone, story.config().alone());
    }
  }

  /** Its log is open after a few syncs, and a stand-in needs no more. */
  @Test
  @ExpectedToFail(
      value = "a node registers only once all of its stores are open",
      withExceptions = AssertionError.class)
  void aMachineWhoseStoresAreSlowToOpenStandsInMeanwhile() {
    try (Story story =
        new Story(
            1,
            "fleet.partitions",
            32,
            "settings.store",
            "disk",
            "settings.workers",
            8,
            "settings.checkpoint_bytes",
            "8KB",
            "settings.segment_bytes",
            "8KB")) {
      for (int user = 0; user < 100; user++) {
        story.client.send("append", "user" + user, "x".repeat(3000)).result();
      }
      story.run(ofSeconds(10));
      int starting = story.backups().get(0);
      story.backups().forEach(backup -> story.stop(backup, Machine::kill));
      story.start(starting);
      story.node(starting).drive().slow(ofMillis(800));
      story.client.append("after");
      assertFalse(story.config().alone());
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

  @Test
  @ExpectedToFail(
      value = "the other machines are tried one by one, and each must be seen to fail for 3 s",
      withExceptions = AssertionError.class)
  void theLastMemberGoesOnInTimeThoughItIsCutFromManyMachines() {
    try (Story story = new Story(1, "fleet.nodes", 12, "fleet.replicas", 2)) {
      Machine last = story.node(story.primary());
      story.stop(story.backups().get(0), Machine::powerLoss);
      story.world.cut(
          List.of(last), story.nodes().stream().filter(node -> !node.equals(last)).toList());
      assertEquals(1L, story.client.sendAppend("waits for every machine's turn").result());
    }
  }
}
