package dev.understudy.simulation;

import static dev.understudy.simulation.check.ExpectedAvailability.restsOnOneNode;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Outcome;
import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.protocol.report.ReportMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a partition may go on with one node (rule 1). */
class GoingAloneTest {
  /**
   * Where a log keeper can join, the wait counts from the failure, and nothing rests on one disk.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsDoNotCountTowardsTheWaitOfAWrite(boolean hasLogKeepers) {
    try (Story story = hasLogKeepers ? new Story(1) : Story.withoutLogKeepers(1)) {
      story.client.append("on three disks");
      story.backups().forEach(backup -> story.stop(backup, Machine::kill));
      // The managers confirm each read so slowly that one is always waiting.
      story.managers().forEach(manager -> manager.drive().slow(ofMillis(50)));
      readFor(story, ofSeconds(12), ofMillis(10));
      StoryClient.Pending write = story.client.sendAppend("alone");
      story.run(ofMillis(7500));
      assertEquals(hasLogKeepers, write.outcome != null, "saved");
      assertEquals(hasLogKeepers, story.config().hasLogKeeper());
      story.run(ofMillis(7500));
      assertEquals(!hasLogKeepers, story.config().alone());
      assertEquals(2L, write.result());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteThatFindsNoRoomCountsAsWaiting(boolean hasLogKeepers) {
    Object[] shape = {"fleet.partitions", 60};
    try (Story story = hasLogKeepers ? new Story(1, shape) : Story.withoutLogKeepers(1, shape)) {
      story.stop(1, Machine::kill);
      story.stop(2, Machine::kill);
      List<StoryClient.Pending> writes =
          IntStream.range(0, 40)
              .mapToObj(user -> story.client.send("append", "u" + user, "x".repeat(2 << 20)))
              .toList();
      // Counted only from the managers' offer, the wait would end after 13 s.
      story.run(ofSeconds(12));
      assertEquals(0, writes.stream().filter(write -> write.outcome == null).count());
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
      assertEquals(goesAlone, restsOnOneNode(story.config()));
    }
  }

  /** The files that it keeps for the managers are read last, once its stores are open. */
  @Test
  void aMachineIsWaitedForUntilItHasKnocked() {
    try (Story story = new Story(1)) {
      story.client.append("on three disks");
      int starting = story.backups().get(0);
      story.backups().forEach(backup -> story.stop(backup, Machine::kill));
      Drive disk = story.node(starting).drive();
      disk.failReads(
          file -> {
            if (file.equals("charter")) {
              disk.stall(true);
            }
            return false;
          });
      story.start(starting);
      story.world.after(ofSeconds(10), () -> disk.stall(false));
      assertEquals(2L, story.client.append("after"));
      assertFalse(restsOnOneNode(story.config()));
    }
  }

  /** Its log is open after a few syncs, and a stand-in needs no more. */
  @Test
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
      assertFalse(restsOnOneNode(story.config()));
    }
  }

  @Test
  void norDoesAWaitThatALaterTermHasEnded() {
    try (Story story = new Story(1)) {
      int first = story.primary();
      story.backups().forEach(backup -> story.node(backup).drive().slow(ofMillis(100)));
      StoryClient.Pending write = story.client.sendAppend("waits at a paused primary");
      story.run(ofMillis(50));
      story.node(first).pause();
      story.backups().forEach(backup -> story.node(backup).drive().slow(ofMillis(1)));
      assertEquals(1L, write.result());
      story.run(ofSeconds(10));
      story.node(first).resume();
      story.awaitEvent(Seen.sent(ReportMessage.Waited.class));
      story.stop(first, Machine::kill);
      story.stop(story.primary(), Machine::kill);
      assertWaitsAndGoesOnAlone(story);
    }
  }

  /** It runs once the earlier term's entry is applied. Behind a read, it is never sent again. */
  @Test
  void aWriteThatIsNotYetLoggedGoesOnWaitingThroughACommit() {
    try (Story story = new Story(1)) {
      StoryClient other = new StoryClient(story);
      story.backups().forEach(backup -> story.node(backup).drive().slow(ofMillis(300)));
      other.sendAppend("left open");
      story.run(ofMillis(50));
      other.machine.kill();
      story.stop(story.primary(), Machine::kill);
      story.client.send("unread", Story.USER);
      StoryClient.Pending write = story.client.sendAppend("waits");
      story.awaitEvent(Seen.became(Activity.SERVING));
      story.stop(story.backups().get(0), Machine::kill);

      assertEquals(2L, write.result());
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1, true", "2, 12, true", "3, 12, true", "4, 1, false", "5, 12, false"})
  void aMachineBehindAPathThatDropsLargePacketsCountsAsAbsent(
      long seed, int partitions, boolean bothWays) {
    try (Story story = new Story(seed, "fleet.partitions", partitions)) {
      story.stop(story.backups().get(0), Machine::kill);
      story.client.append("on two disks");
      List<Machine> one = List.of(story.node(story.primary()));
      List<Machine> other = List.of(story.node(story.backups().get(0)));
      story.world.dropLargePackets(one, other);
      if (bothWays) {
        story.world.dropLargePackets(other, one);
      }

      List<StoryClient.Pending> writes = new ArrayList<>();
      for (int user = 0; user < 40; user++) {
        writes.add(story.client.send("append", "user" + user, "x".repeat(3000)));
      }
      story.await(() -> writes.stream().allMatch(write -> write.outcome == Outcome.OK));

      story.world.heal();
      story.awaitWhole(2);
    }
  }

  @Test
  void aPathThatDropsJumboFramesCarriesLargeWrites() {
    try (Story story = new Story(1)) {
      story.stop(story.backups().get(0), Machine::kill);
      story.client.append("on two disks");
      List<Machine> one = List.of(story.node(story.primary()));
      List<Machine> other = List.of(story.node(story.backups().get(0)));
      story.world.dropPacketsFrom(8000, one, other);
      story.world.dropPacketsFrom(8000, other, one);
      assertEquals(2L, story.client.append("x".repeat(20_000)));
      assertFalse(restsOnOneNode(story.config()));
    }
  }

  /** It is either used or done without. Its greetings take longer than a link's patience. */
  @ParameterizedTest
  @ValueSource(ints = {150, 200, 250, 300, 350, 400, 450, 500, 600, 700, 800, 900, 1000, 1500})
  void theOnlyOtherMachineRestartsBehindALongDelay(int millis) {
    try (Story story = new Story(1)) {
      story.stop(story.backups().get(0), Machine::kill);
      story.client.append("on two disks");
      int far = story.backups().get(0);
      story.stop(far, Machine::kill);
      story.start(far);
      story.await(story.node(far)::isRunning);
      story.node(far).degradeNetwork(0, ofMillis(millis));
      assertEquals(2L, story.client.append("after"));
    }
  }

  /** More is offered than the link carries, so its ends complain of each other again and again. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aFullLinkThatLosesPacketsIsNoCut(long seed) {
    try (Story story = new Story(seed, "fleet.replicas", 2, "fleet.racks", 2, "fleet.nodes", 2)) {
      story.nodes().forEach(node -> node.degradeNetwork(0.02, ofMillis(20)));
      for (int second = 0; second < 60; second++) {
        story.client.sendAppend("x".repeat(1_000_000));
        story.run(ofSeconds(1));
        assertFalse(restsOnOneNode(story.config()));
      }
    }
  }

  @Test
  void neitherIsOneThatIsFullOfSmallWrites() {
    try (Story story = new Story(1, "fleet.replicas", 2, "fleet.racks", 2, "fleet.nodes", 2)) {
      story.client.append("before");
      story.node(story.backups().get(0)).limitNetwork(1);
      for (int write = 0; write < 150; write++) {
        story.client.sendAppend("x".repeat(4000));
        story.run(Duration.ofNanos(100_000));
      }
      story.run(ofSeconds(10));
      assertEquals(0, story.count(Seen.decided(Event.Kind.CUT)));
    }
  }

  /** Placement would choose from the one rack again and again. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void machinesThatHaveFailedAsStandInsDoNotKeepAnUntriedOneOut(long seed) {
    try (Story story =
        new Story(
            seed,
            "fleet.nodes",
            9,
            "fleet.racks",
            3,
            "fleet.replicas",
            2,
            "settings.min_copies",
            2)) {
      story.client.append("before");
      int last = story.primary();
      story.stop(story.backups().get(0), Machine::kill);
      story.nodes().stream()
          .filter(node -> node.rack() != story.node(last).rack())
          .forEach(node -> node.degradeNetwork(0.4, ofMillis(20)));
      assertEquals(2L, story.client.append("x".repeat(500_000)));
    }
  }

  @Test
  void aRecoveredPartitionOnTheLastMachineCanBeRead() {
    try (Story story = new Story(1)) {
      List<Integer> members = List.of(story.primary(), story.backups().get(1));
      int source = story.backups().get(0);
      story.client.append("kept");
      // A write whose outcome is open would make the read wait for a commit, and so go on alone.
      story.run(ofSeconds(3));
      story.stop(source, Machine::powerLoss);
      story.client.append("lost");
      members.forEach(member -> story.stop(member, Machine::powerLoss));
      story.start(source);
      story.run(ofSeconds(10));
      StoryOperator operator = new StoryOperator(story);
      Recovery offer = operator.ask(new Recover(0, 0), Recovery.class);
      operator.ask(new Recover(0, offer.version()), Recovery.class);
      assertEquals(List.of("kept"), story.client.bodies());
    }
  }

  private static void readFor(Story story, Duration time, Duration gap) {
    for (long read = 0; read < time.dividedBy(gap); read++) {
      story.client.send("unread", Story.USER);
      story.run(gap);
    }
    assertFalse(restsOnOneNode(story.config()));
  }

  private static void assertWaitsAndGoesOnAlone(Story story) {
    StoryClient.Pending write = story.client.sendAppend("alone");
    story.run(ofMillis(7500));
    assertNull(write.outcome, "saved on one disk too soon");
    story.run(ofMillis(7500));
    assertTrue(story.config().hasLogKeeper());
    assertEquals(2L, write.result());
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 100})
  void theLastMemberGoesOnInTimeThoughItIsCutFromManyMachines(int nodes) {
    try (Story story = new Story(1, "fleet.nodes", nodes, "fleet.replicas", 2)) {
      Machine last = story.node(story.primary());
      story.stop(story.backups().get(0), Machine::powerLoss);
      story.world.cut(
          List.of(last), story.nodes().stream().filter(node -> !node.equals(last)).toList());
      assertEquals(1L, story.client.sendAppend("waits for every machine's turn").result());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {17, 38, 59})
  void theOnlyOneOfManyMachinesThatItReachesStandsIn(int reached) {
    try (Story story = new Story(1, "fleet.nodes", 60, "fleet.replicas", 2)) {
      Machine last = story.node(story.primary());
      List<Machine> others = new ArrayList<>(story.nodes());
      others.removeAll(List.of(last, story.node(reached)));
      story.stop(story.backups().get(0), Machine::powerLoss);
      story.world.cut(List.of(last), others);
      assertEquals(1L, story.client.append("on two disks"));
      assertEquals(List.of(reached), story.backups());
    }
  }
}
