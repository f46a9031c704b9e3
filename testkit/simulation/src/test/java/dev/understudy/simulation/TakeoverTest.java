package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.became;
import static dev.understudy.simulation.Seen.copyReceived;
import static dev.understudy.simulation.Seen.logged;
import static dev.understudy.simulation.Seen.sent;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment.Level;
import dev.understudy.node.link.PeerMessage.Fetch;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.Config;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new primary that cannot get what it needs. */
class TakeoverTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aFetchThatDiesWithItsConnectionIsMadeAgain(long seed) {
    // Whether the next connection comes before the old one is given up depends on milliseconds.
    for (int cutMillis : new int[] {5, 20, 40, 60}) {
      loseAFetch(seed, cutMillis);
    }
  }

  private static void loseAFetch(long seed, int cutMillis) {
    try (Story story = new Story(seed, "fleet.replicas", 2, "fleet.ballast", "20GB")) {
      int last = story.primary();
      story.stop(story.backups().get(0), Machine::kill);
      story.client.append("on both disks");
      int source = story.standIn();
      story.await(() -> story.config().evidence().vouchers().isEmpty());
      story.node(last).drive().stall(true);
      Drive.Snapshot synced = story.node(last).drive().snapshot();
      StoryClient.Pending write = story.client.sendAppend("on the stand-in");
      story.run(ofMillis(100));
      // A power loss that keeps nothing of the write.
      story.stop(last, machine -> machine.rollback(synced));
      story.node(last).drive().stall(false);
      story.start(last);
      story.awaitEvent(sent(Fetch.class).on(story.node(last)).in(0));
      // A lost heartbeat waits to be sent again, so only the next connection ends this one.
      Runnable heal = story.world.cut(List.of(story.node(last)), List.of(story.node(source)));
      story.stop(source, Machine::powerLoss);
      story.start(source);
      story.run(ofMillis(cutMillis));
      heal.run();

      assertEquals(2L, write.result());
    }
  }

  @Test
  void aFormerTakesOverForRebootedMembersThatAreCutFromEachOther() {
    try (Story story = new Story(1, "fleet.replicas", 2, "fleet.ballast", "20GB")) {
      int former = story.backups().get(0);
      story.stop(former, Machine::kill);
      story.client.append("before");
      List<Integer> members = List.of(story.primary(), story.standIn());
      story.run(ofSeconds(1));
      rebootApart(story, members);
      story.start(former);
      story.client.append("after");
      assertEquals(List.of("before", "after"), story.client.bodies());
    }
  }

  @Test
  void soDoesANewNodeIfTheirLogsAreWhole() {
    try (Story story = new Story(1, "fleet.replicas", 2)) {
      List<Integer> members = story.config().nodes();
      story.client.append("saved");
      rebootApart(story, members);
      assertEquals(List.of("saved"), story.client.bodies());
      assertFalse(members.contains(story.primary()));
    }
  }

  @Test
  void membersThatOnlyMissEachOtherRaiseNoAlarmForTheirCopies() {
    try (Story story = new Story(1, "fleet.replicas", 2, "fleet.racks", 2, "fleet.nodes", 2)) {
      story.client.append("before");
      rebootApart(story, List.of(0, 1));
      story.assertWaits(ofSeconds(40));
      assertEquals(0, story.count(logged(Level.ALARM)));
      story.world.heal();
      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  /**
   * A full disk keeps each stand-in copying. The first is replaced, gets its copy, and then its
   * source dies.
   */
  @Test
  void aFormerTakesOverFromACopyThatHasOutrunItsLog() {
    try (Story story =
        new Story(
            1,
            "fleet.replicas",
            2,
            "fleet.nodes",
            4,
            "fleet.ballast",
            "1710MB",
            "fleet.disk_mb_s",
            210,
            "settings.store",
            "disk")) {
      int source = story.primary();
      story.stop(story.backups().get(0), Machine::kill);
      story.client.append("before");
      int first = story.standIn();
      Drive disk = story.node(first).drive();
      disk.fill(true);
      story.run(ofSeconds(1));
      disk.stall(true);
      story.client.append("in its log");
      story.node(story.standIn()).drive().fill(true);
      story.client.append("beyond its log");
      disk.stall(false);
      story.run(ofSeconds(2));
      disk.fill(false);
      story.awaitEvent(copyReceived().on(story.node(first)));
      story.stop(source, Machine::powerLoss);
      assertEquals(List.of("before", "in its log", "beyond its log"), story.client.bodies());
    }
  }

  @Test
  void aWriteThatHasWaitedInANodesEarlierTermDoesNotWaitAnew() {
    try (Story story = new Story(1, "fleet.replicas", 2, "fleet.racks", 2, "fleet.nodes", 2)) {
      story.client.append("before");
      story.world.cut(story.nodes().subList(0, 1), story.nodes().subList(1, 2));
      StoryClient.Pending write = story.client.sendAppend("alone");
      story.run(ofSeconds(9));
      story.node(story.primary()).drive().stall(true);
      story.await(
          () -> story.config().solo() != Config.Solo.FORBIDDEN || story.config().hasLogKeeper());
      story.run(ofMillis(300));
      assertTrue(story.config().hasLogKeeper());
      assertEquals(2L, write.result());
    }
  }

  /** Only a try shows the managers that the stand-in has its copy by now. */
  @Test
  void aStandInReplacesAFormerThatTookOverAndCannotReachTheManagers() {
    try (Story story =
        new Story(
            1,
            "fleet.replicas",
            2,
            "fleet.nodes",
            4,
            "fleet.ballast",
            "1800MB",
            "fleet.disk_mb_s",
            210)) {
      int last = story.primary();
      int former = story.backups().get(0);
      story.stop(former, Machine::kill);
      story.client.append("before");
      story.standIn();
      story.stop(last, Machine::kill);
      story.start(former);
      story.awaitEvent(became(Activity.FENCING).on(story.node(former)));
      story.world.cut(List.of(story.node(former)), story.managers());
      story.client.append("after");
      assertEquals(List.of("before", "after"), story.client.bodies());
    }
  }

  private static void rebootApart(Story story, List<Integer> two) {
    two.forEach(node -> story.stop(node, Machine::powerLoss));
    story.world.cut(List.of(story.node(two.get(0))), List.of(story.node(two.get(1))));
    two.forEach(story::start);
  }
}
