package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.became;
import static dev.understudy.simulation.Seen.logged;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment.Level;
import dev.understudy.protocol.Activity;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How the managers weigh what they hear, and what they do not. */
class VerdictsTest {
  private static final Duration LONG = Duration.ofSeconds(20);

  @Test
  void aNodeThatOnlyTheManagersCannotHearKeepsItsRoles() {
    try (Story story = new Story(1)) {
      long version = story.config().version();
      story.world.cut(List.of(story.node(story.primary())), story.managers());
      story.run(LONG);
      assertEquals(version, story.config().version());
      assertEquals(3, new StoryOperator(story).status().nodesUp());
    }
  }

  @Test
  void managersThatHearNobodyOustNobodyWhenTheNodesReturnOneByOne() {
    try (Story story = new Story(1)) {
      long version = story.config().version();
      List<Runnable> heals =
          story.nodes().stream().map(n -> story.world.cut(List.of(n), story.managers())).toList();
      story.run(LONG);
      assertEquals(0, new StoryOperator(story).status().nodesUp());
      for (Runnable heal : heals) {
        heal.run();
        story.run(Duration.ofSeconds(8));
      }
      assertEquals(version, story.config().version());
    }
  }

  @Test
  void aPrimaryCutFromTheManagersStillGetsPastADeadBackup() {
    try (Story story = new Story(1)) {
      story.world.cut(List.of(story.node(story.primary())), story.managers());
      story.stop(story.backups().get(0), Machine::powerLoss);
      long start = story.world.nanos();
      story.client.append("saved");
      assertTrue(story.world.nanos() - start < Duration.ofSeconds(2).toNanos());
    }
  }

  @Test
  void aLastingCutRemovesOneEndAndNeverStallsWritesAgain() {
    try (Story story = new Story(1)) {
      int primary = story.primary();
      List<Integer> backups = story.backups();
      story.world.cut(List.of(story.node(primary)), List.of(story.node(backups.get(0))));
      story.client.append("first");
      for (int i = 0; i < 150; i++) {
        long start = story.world.nanos();
        story.client.append("next");
        assertTrue(story.world.nanos() - start < Duration.ofMillis(50).toNanos());
        story.run(Duration.ofMillis(200));
      }
      assertEquals(primary, story.primary());
      assertEquals(List.of(backups.get(1)), story.backups());
    }
  }

  @Test
  void aPrimaryCutFromBothBackupsIsTheOneToGo() {
    try (Story story = new Story(1)) {
      int primary = story.primary();
      story.world.cut(
          List.of(story.node(primary)), story.backups().stream().map(story::node).toList());
      story.client.append("saved");
      assertEquals(2, story.config().members().size());
      assertNull(story.config().member(primary));
    }
  }

  @Test
  void rebootedMembersThatAreCutFromEachOtherDoNotSwapTheRoleWithoutEnd() {
    // A third node that reached both could take over.
    try (Story story = new Story(1, "fleet.replicas", 2, "fleet.racks", 2, "fleet.nodes", 2)) {
      List<Integer> members = story.config().nodes();
      story.client.append("saved");
      members.forEach(member -> story.stop(member, Machine::powerLoss));
      story.world.cut(List.of(story.node(members.get(0))), List.of(story.node(members.get(1))));
      members.forEach(story::start);
      story.assertWaits(Duration.ofSeconds(10));
      assertTrue(story.count(became(Activity.FENCING).in(0)) < 10);
      story.world.heal();
      assertEquals(List.of("saved"), story.client.bodies());
    }
  }

  @Test
  void aFlappingNodeIsReadmittedMoreSlowlyEachTime() {
    try (Story story = new Story(1)) {
      int node = story.backups().get(0);
      long before = 0;
      for (int flap = 0; flap < 4; flap++) {
        story.stop(node, Machine::kill);
        story.await(() -> story.config().member(node) == null);
        long start = story.world.nanos();
        story.start(node);
        story.awaitWhole(3);
        long wait = story.world.nanos() - start;
        assertTrue(wait > 1.5 * before, wait + " after " + before);
        before = wait;
      }
    }
  }

  @Test
  void theLastNodeAliveGoesOnAloneAndSaysSo() {
    try (Story story = new Story(1)) {
      story.backups().forEach(node -> story.stop(node, Machine::powerLoss));
      story.client.append("alone");
      assertEquals(
          List.of("1 partitions have their state on ONE disk, and a stand-in logs their writes"),
          new StoryOperator(story).status().warnings());
    }
  }

  @Test
  void withTwoCopiesRequiredTheLastNodeWaitsForAnother() {
    try (Story story = new Story(1, "settings.min_copies", 2)) {
      List<Integer> backups = story.backups();
      backups.forEach(node -> story.stop(node, Machine::powerLoss));
      StoryClient.Pending write = story.client.sendAppend("waits");
      story.run(LONG);
      assertNull(write.outcome);
      story.start(backups.get(0));
      assertEquals(1L, write.result());
    }
  }

  @Test
  void managersRestoredFromAnOldImageGoOnFromWhatTheNodesHold() {
    try (Story story = new Story(1)) {
      List<Drive.Snapshot> images =
          story.managers().stream().map(m -> m.drive().snapshot()).toList();
      int stale = story.primary();
      story.stop(stale, Machine::powerLoss);
      story.client.append("after the image");
      for (int id = 0; id < images.size(); id++) {
        Drive.Snapshot image = images.get(id);
        story.cluster.managers.get(id).mayHalt = true;
        story.cluster.managers.get(id).hold(machine -> machine.rollback(image));
      }
      story.cluster.managers.forEach(Host::release);
      story.awaitEvent(logged(Level.ALARM, "restored from old images"));
      story.start(stale);
      story.awaitWhole(3);
      story.stop(story.primary(), Machine::powerLoss);
      assertEquals(List.of("after the image"), story.client.bodies());
    }
  }
}
