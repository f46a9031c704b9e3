package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.applied;
import static dev.understudy.simulation.Seen.became;
import static dev.understudy.simulation.Seen.decidedOn;
import static dev.understudy.simulation.Seen.sent;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.node.link.PeerMessage.Fetch;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.operations.Event;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a sync shows that a disk has hung (L5), so a node with nothing to write must make one. */
class HungDiskTest {
  /** A second until the next sync, 1.5 s until that is overdue, and a moment to say so. */
  private static final Duration WHILE_READING = ofSeconds(3);

  private static final String SLOW_TO_READ = "x".repeat(900_000);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anIdleNodeFindsOut(long seed) {
    try (Story story = new Story(seed)) {
      int hung = story.backups().get(0);
      story.node(hung).drive().stall(true);
      story.run(ofSeconds(7));
      assertNull(story.config().member(hung));
    }
  }

  /** The seeds spread the fault over the 4 s between an idle node's syncs. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3})
  void aStandInFindsOutSoonerWhileAnHeirWaitsForItsLog(long seed) {
    try (Story story =
        new Story(
            seed,
            "fleet.replicas",
            2,
            "fleet.ballast",
            "20GB",
            "fleet.disk_mb_s",
            1,
            "settings.disk_stall",
            "3s")) {
      int last = story.primary();
      int heir = story.backups().get(0);
      story.stop(heir, Machine::kill);
      story.client.append(SLOW_TO_READ);
      int standIn = story.standIn();
      story.run(ofSeconds(1));
      story.stop(last, Machine::kill);
      story.run(ofSeconds(1 + seed));
      story.start(heir);
      story.awaitEvent(sent(Fetch.class).on(story.node(heir)).in(0));
      // Within a second it saves the heir's mark, and that sync would show the hang anyway.
      story.run(ofMillis(800));
      assertNoticed(story, standIn);

      story.node(standIn).drive().stall(false);
      assertEquals(List.of(SLOW_TO_READ), story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aPrimaryFindsOutSoonerWhileItReplays(long seed) {
    try (Story story = new Story(seed, "fleet.replicas", 1, "fleet.disk_mb_s", 1)) {
      int primary = story.primary();
      for (int write = 0; write < 100; write++) {
        story.client.append("x".repeat(30_000));
      }
      story.stop(primary, Machine::kill);
      story.start(primary);
      story.awaitEvent(became(Activity.LEADING).on(story.node(primary)).in(0));
      story.run(ofMillis(2000 + 200 * seed));
      assertTrue(story.count(applied(101)) < 2, "the story needs a replay that is under way");
      assertNoticed(story, primary);
    }
  }

  private static void assertNoticed(Story story, int node) {
    // So slow a disk may have been called stopped before.
    Seen verdict = decidedOn(node, Event.Kind.DISK_STOPPED, Event.Kind.DISK_SLOW);
    long before = story.count(verdict);
    story.node(node).drive().stall(true);
    story.run(WHILE_READING);
    assertTrue(story.count(verdict) > before, "the hang went unnoticed");
  }

  /** The only disk that it can compare its own with hangs too. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aNodeWithNoBetterDiskInSightGivesUpInTimeForTheLastToGoOn(long seed) {
    try (Story story = new Story(seed)) {
      story.client.append("before");
      List<Machine> backups = story.backups().stream().map(story::node).toList();
      story.world.cut(List.of(story.node(story.primary())), backups.subList(0, 1));
      backups.forEach(backup -> backup.drive().stall(true));
      assertEquals(2L, story.client.append("alone"));
    }
  }

  @Test
  void theLastGoodNodeGoesOnInTimeIfItWasABackup() {
    try (Story story = new Story(1, "fleet.replicas", 2)) {
      story.client.append("before");
      Machine last = story.node(story.backups().get(0));
      List<Machine> others = story.nodes().stream().filter(node -> !node.equals(last)).toList();
      story.world.cut(List.of(last), others);
      others.forEach(other -> other.drive().stall(true));
      assertEquals(2L, story.client.append("alone"));
    }
  }

  /** The two that hang reach each other, so one of them leads and names the other its stand-in. */
  @Test
  void soDoTwoThatAreBothCutFromTheLast() {
    try (Story story = new Story(1, "fleet.replicas", 2)) {
      story.client.append("before");
      Machine last = story.node(story.primary());
      List<Machine> others = story.nodes().stream().filter(node -> !node.equals(last)).toList();
      story.world.cut(List.of(last), others);
      others.forEach(other -> other.drive().stall(true));
      assertEquals(2L, story.client.append("alone"));
    }
  }
}
