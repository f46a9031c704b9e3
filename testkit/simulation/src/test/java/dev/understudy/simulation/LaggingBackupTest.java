package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.marks.ExpectedToFail;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stream's writes do not wait for a backup that is later than another. */
class LaggingBackupTest {
  private final Story story =
      new Story(
          1,
          "settings.store",
          "disk",
          "fleet.partitions",
          12,
          "settings.streams",
          3,
          "settings.leave_out",
          true);
  private final TimedWrites writes = new TimedWrites(story);
  private int primary;
  private int first;
  private int second;

  @BeforeEach
  void begin() {
    longestOfWritesFor(ofSeconds(2));
    primary = story.primary();
    first = story.backups().get(0);
    second = story.backups().get(1);
  }

  @AfterEach
  void close() {
    story.close();
  }

  private long longestOfWritesFor(Duration time) {
    return writes.longestFor(time);
  }

  private void pauseFor(int node, Duration time) {
    story.node(node).pause();
    story.world.after(time, story.node(node)::resume);
  }

  @Test
  void aPausedBackupIsLeftOutAndTakenBackAtOnce() {
    pauseFor(first, ofMillis(300));
    assertTrue(longestOfWritesFor(ofMillis(250)) < 100);
    assertNull(story.config().member(first));

    assertTrue(longestOfWritesFor(ofMillis(150)) < 30);
    assertEquals(3, story.config().members().size());
  }

  @Test
  void oneThatPausesOftenStaysOutUntilItStops() {
    for (int pauses = 0; pauses < 12; pauses++) {
      pauseFor(first, ofMillis(150));
      long longest = longestOfWritesFor(ofMillis(600));
      assertTrue(longest < (pauses < 3 ? 100 : 30), "pause " + pauses + " cost " + longest);
    }
    longestOfWritesFor(ofSeconds(4));
    assertEquals(3, story.config().members().size());
  }

  @Test
  void twoWholeCopiesAlwaysRemain() {
    pauseFor(first, ofMillis(300));
    longestOfWritesFor(ofMillis(100));
    pauseFor(second, ofMillis(350));

    story.world.after(ofMillis(210), () -> story.client.sendAppend("x"));

    // The write waits until the first is back, which then takes the place of the second.
    long longest = longestOfWritesFor(ofMillis(1));
    assertTrue(longest > 150 && longest < 300, "it took " + longest);
    assertNotNull(story.config().member(first));
    assertNull(story.config().member(second));
  }

  @Test
  void noWriteIsAcknowledgedWithoutItUntilTheManagersHaveAgreed() {
    story.managers().forEach(Machine::pause);
    pauseFor(first, ofMillis(300));
    assertTrue(longestOfWritesFor(ofMillis(1)) >= 300);
    story.managers().forEach(Machine::resume);
  }

  @Test
  void aFailoverLosesNothingThatTheLeftOutBackupLacks() {
    story.node(first).pause();
    longestOfWritesFor(ofMillis(200));
    assertNull(story.config().member(first));
    story.stop(primary, Machine::powerLoss);
    story.node(first).resume();

    longestOfWritesFor(ofMillis(200));
    assertEquals(second, story.primary());
  }

  /** Leaves the first backup out for its slow disk, and returns how many writes there then are. */
  private int writeBesideASlowDisk() {
    story.node(first).drive().slow(ofMillis(50));
    longestOfWritesFor(ofSeconds(2));
    assertNull(story.config().member(first));
    return writes.count();
  }

  /** Returns how many writes `recover` finds on the first backup. */
  private int loseTheOtherDisksAndRecover() {
    story.stop(first, Machine::powerLoss);
    List.of(primary, second).forEach(story::wipe);
    story.node(first).drive().slow(Duration.ZERO);
    List.of(0, 1, 2).forEach(story::start);
    story.allowLossOfWhatIsNotOn(node -> node == first);
    Recovery offer = new StoryOperator(story).recover();
    assertTrue(offer.loss().contains("lost"), offer.loss());
    return (int) story.client.append("after") - 1;
  }

  @Test
  void itsDiskHasEveryWriteTwoSyncsLater() {
    int saved = writeBesideASlowDisk();
    story.run(ofMillis(110));
    assertNull(story.config().member(first));
    assertEquals(saved, loseTheOtherDisksAndRecover());
  }

  @Test
  @ExpectedToFail(value = "a backup that is left out syncs later", with = "the very last writes")
  void noWriteIsLostWithTwoDisksOfThree() {
    int earlier = writeBesideASlowDisk();
    longestOfWritesFor(ofMillis(110));
    int kept = loseTheOtherDisksAndRecover();
    assertTrue(kept >= earlier, "writes that it had time to sync");
    assertEquals(writes.count(), kept, "the very last writes");
  }

  @Test
  @ExpectedToFail(
      value = "a backup that is left out cannot know that it has every write",
      with = "no answer without a member")
  void theThirdNodeServesWhileBothMembersAreAway() {
    int saved = writeBesideASlowDisk();
    story.run(ofMillis(110));
    List.of(primary, second).forEach(node -> story.stop(node, Machine::kill));
    StoryClient.Pending write = story.client.sendAppend("after");
    story.run(Story.LIMIT);
    boolean wasAnswered = write.outcome != null;

    story.start(second);
    assertEquals(saved + 1L, write.result());
    assertTrue(wasAnswered, "no answer without a member");
  }

  @Test
  void backupsThatAreBothSlowStay() {
    long version = story.config().version();
    story.node(first).degradeNetwork(0, ofMillis(20));
    story.node(second).degradeNetwork(0, ofMillis(25));
    longestOfWritesFor(ofSeconds(5));
    assertEquals(version, story.config().version());
  }
}
