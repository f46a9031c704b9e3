package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.copyReceived;
import static dev.understudy.simulation.Seen.sent;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Outcome;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Monitor;
import dev.understudy.env.Environment.Level;
import dev.understudy.node.link.PeerMessage.Heartbeat;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk store that stalls or is damaged costs only its own node's roles, and no right answer. */
class StoreFaultsTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aShortStallStopsNeitherHeartbeatsNorPartitionsThatOthersLead(long seed) {
    try (Story story = storyWithStoredMessages(seed)) {
      int stalled = story.primary();
      long version = story.config().version();
      String other = userLedByAnother(story);
      story.node(stalled).slowWorkers(Duration.ofDays(1).toNanos());
      StoryClient.Pending waiting = story.client.send("list", Story.USER, 40);
      long heartbeats = story.count(sent(Heartbeat.class).on(story.node(stalled)));
      for (long id = 1; id <= 20; id++) {
        long start = story.world.nanos();
        assertEquals(id, story.client.send("append", other, "hi").result());
        assertEquals((int) id, story.client.send("unread", other).result());
        assertTrue(story.world.nanos() - start < ofMillis(20).toNanos());
        story.run(ofMillis(100));
      }
      assertNull(waiting.outcome);
      assertTrue(story.count(sent(Heartbeat.class).on(story.node(stalled))) >= heartbeats + 2 * 15);
      endStall(story, stalled);
      assertEquals(40, ((List<?>) waiting.result()).size());
      assertEquals(version, story.config().version());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"store", "own", "key"})
  void aCallThatWaitsForTheDiskHoldsUpOnlyItsOwnPartition(String inboxState) {
    try (Story story =
        Story.withSmallLog(
            1, "disk", "64KB", "fleet.partitions", 12, "settings.inbox_state", inboxState)) {
      List<String> users = IntStream.range(0, 100).mapToObj(number -> "u" + number).toList();
      for (int round = 0; round < 12; round++) {
        users.forEach(user -> story.client.send("append", user, "x".repeat(900)).result());
      }
      IntStream.range(0, 3).forEach(each -> story.stop(each, Machine::kill));
      IntStream.range(0, 3).forEach(story::start);
      story.run(ofSeconds(20));
      int node = story.primary();
      List<String> led =
          users.stream().filter(user -> story.config(user).primary().node() == node).toList();
      String cold = led.get(0);
      String warm =
          led.stream()
              .filter(user -> story.config(user).partition() != story.config(cold).partition())
              .findFirst()
              .orElseThrow();
      assertEquals(12, story.client.send("unread", warm).result());

      story.node(node).slowBlockingReads(ofMillis(200).toNanos());
      StoryClient.Pending waiting = story.client.send("list", cold, 12);
      story.run(ofMillis(10));
      assertEquals(12, story.client.send("unread", warm).result());
      assertNull(waiting.outcome);
      assertEquals(12, ((List<?>) waiting.result()).size());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"store", "key"})
  void theCallsOfOnePartitionWaitForTheDiskTogether(String inboxState) {
    try (Story story =
        Story.withSmallLog(
            1, "disk", "64KB", "fleet.partitions", 1, "settings.inbox_state", inboxState)) {
      List<String> users = IntStream.range(0, 60).mapToObj(number -> "u" + number).toList();
      users.forEach(
          user -> story.client.send("append", user, "x".repeat(200) + " for " + user).result());
      story.run(ofSeconds(30));
      IntStream.range(0, 3).forEach(each -> story.stop(each, Machine::kill));
      IntStream.range(0, 3).forEach(story::start);
      assertEquals(0, story.client.send("unread", "nobody").result());

      story.node(story.primary()).slowWorkers(ofMillis(10).toNanos());
      long start = story.world.nanos();
      List<StoryClient.Pending> lists =
          users.stream().map(user -> story.client.send("list", user, 5)).toList();
      for (int user = 0; user < users.size(); user++) {
        assertTrue(lists.get(user).result().toString().contains("for u" + user + ","));
      }
      long millis = (story.world.nanos() - start) / 1_000_000;
      assertTrue(millis >= 10 && millis < 10 * users.size() / 3, millis + " ms");
    }
  }

  /** Each user has deleted a message, so an append must look for the oldest one. */
  @Test
  void soDoAppendsThatScanFullInboxes() {
    try (Story story = Story.withSmallLog(1, "disk", "64KB", "workload.keep", 4)) {
      List<String> users = IntStream.range(0, 100).mapToObj(number -> "u" + number).toList();
      for (String user : users) {
        messages(5).forEach(body -> story.client.send("append", user, body).result());
        story.client.send("delete", user, 5L).result();
        story.client.send("append", user, message(5)).result();
      }
      story.run(ofSeconds(90));
      IntStream.range(0, 3).forEach(each -> story.stop(each, Machine::kill));
      IntStream.range(0, 3).forEach(story::start);
      assertEquals(0, story.client.send("unread", "nobody").result());

      story.node(story.primary()).slowBlockingReads(ofMillis(10).toNanos());
      long start = story.world.nanos();
      users.stream()
          .map(user -> story.client.send("append", user, "new"))
          .toList()
          .forEach(append -> assertEquals(7L, append.result()));
      long millis = (story.world.nanos() - start) / 1_000_000;
      assertTrue(millis >= 10 && millis < 10 * users.size() / 2, millis + " ms");
    }
  }

  @Test
  void aShortStallThatFillsTheQueueHoldsWritesBackAndCostsNoRole() {
    try (Story story = new Story(1, "settings.store", "disk", "fleet.network_mbit", 10_000)) {
      long version = story.config().version();
      int stalled = story.backups().get(0);
      story.node(stalled).slowWorkers(Duration.ofDays(1).toNanos());
      List<StoryClient.Pending> writes =
          IntStream.range(0, 600)
              .mapToObj(user -> story.client.send("append", "u" + user, "x".repeat(50_000)))
              .toList();
      story.run(ofSeconds(2));
      assertTrue(writes.stream().anyMatch(write -> write.outcome == null));
      endStall(story, stalled);
      writes.forEach(StoryClient.Pending::result);
      assertEquals(version, story.config().version());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aReadThatHangsInTheKernelCostsHalfASecond(long seed) {
    try (Story story = storyWithStoredMessages(seed)) {
      int hung = story.primary();
      story.node(hung).blameDiskForBlocks();
      story.node(hung).slowWorkers(Duration.ofDays(1).toNanos());
      long start = story.world.nanos();
      assertEquals(messages(40), story.client.bodies());
      long millis = (story.world.nanos() - start) / 1_000_000;
      assertTrue(millis > 450 && millis < 600, millis + " ms");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aPrimaryWhoseStoreHangsIsReplacedAndComesBackWithoutACopy(long seed) {
    try (Story story = storyWithStoredMessages(seed)) {
      int stalled = story.primary();
      story.node(stalled).slowWorkers(Duration.ofDays(1).toNanos());
      assertEquals(messages(40), story.client.bodies());
      assertNotEquals(stalled, story.primary());
      story.client.append(message(40));
      endStall(story, stalled);
      story.awaitWhole(3);
      assertEquals(0, story.count(copyReceived()));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aDamagedBlockGivesNoWrongAnswerAndIsRepairedFromAPeer(long seed) {
    try (Story story = storyWithStoredMessages(seed)) {
      int damaged = story.primary();
      story.cluster.nodes.get(damaged).mayHalt = true;
      story.harms.onHarm(story.node(damaged), Monitor.Harm.DAMAGED);
      story.node(damaged).drive().spoilNextBlockingRead();
      assertEquals(messages(40), story.client.bodies());
      assertNotEquals(damaged, story.primary());
      story.awaitWhole(3);
      assertTrue(story.count(copyReceived().on(story.node(damaged))) > 0);
      List<Integer> others = new ArrayList<>(List.of(0, 1, 2));
      others.remove(Integer.valueOf(damaged));
      story.run(ofSeconds(3));
      others.forEach(node -> story.stop(node, Machine::kill));
      assertEquals(messages(40), story.client.bodies());
    }
  }

  /** The disk store keeps a damaged state until a copy replaces it, and a restart loads it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 300})
  void theCheckOfP4CountsOnADamagedStateOnlyIfItCanServe(int millisAfterRestart) {
    try (Story story =
        Story.withSmallLog(
            1,
            "disk",
            "2KB",
            "fleet.replicas",
            2,
            "fleet.racks",
            2,
            "fleet.nodes",
            2,
            "fleet.ballast",
            "20GB")) {
      messages(40).forEach(story.client::append);
      story.run(ofSeconds(2));
      int damaged = story.primary();
      int whole = story.backups().get(0);
      story.cluster.nodes.get(damaged).mayHalt = true;
      story.harms.onHarm(story.node(damaged), Monitor.Harm.DAMAGED);
      story.node(damaged).drive().spoilNextBlockingRead();
      assertEquals(messages(40), story.client.bodies());
      assertEquals(damaged, story.standIn());
      story.client.append("later");
      assertFalse(story.isOwedServiceWithout(whole));

      story.stop(damaged, Machine::powerLoss);
      story.start(damaged);
      story.run(ofMillis(millisAfterRestart));
      story.node(whole).drive().stall(true);
      StoryClient.Pending write = story.client.sendAppend("last");
      story.run(ofSeconds(15));
      assertTrue(story.isOwedServiceWithout(whole));
      assertEquals(Outcome.OK, write.outcome);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aNodeThatReplaysSlowlyDelaysNoWriteWhenItReturns(long seed) {
    try (Story story = Story.withSmallLog(seed, "disk", "256KB", "fleet.partitions", 24)) {
      appendLargeMessages(story, 100);
      story.stop(0, Machine::kill);
      appendLargeMessages(story, 1500);
      story.start(0);
      story.node(0).slowWorkers(ofMillis(2).toNanos());
      for (int write = 0; write < 200; write++) {
        long start = story.world.nanos();
        story.client.send("append", "u" + write, "hi").result();
        long millis = (story.world.nanos() - start) / 1_000_000;
        assertTrue(millis < 300, "write " + write + " waited " + millis + " ms");
        story.run(ofMillis(50));
      }
      story.awaitWhole(3);
    }
  }

  /** The write-back limit is so small that the messages are in the store, not on the heap. */
  private static Story storyWithStoredMessages(long seed) {
    Story story = Story.withSmallLog(seed, "disk", "2KB", "fleet.partitions", 6);
    messages(40).forEach(story.client::append);
    story.run(ofSeconds(2));
    return story;
  }

  private static String userLedByAnother(Story story) {
    return IntStream.range(0, 100)
        .mapToObj(number -> "u" + number)
        .filter(user -> story.config(user).primary().node() != story.primary())
        .findFirst()
        .orElseThrow();
  }

  private static void appendLargeMessages(Story story, int users) {
    for (int user = 0; user < users; user++) {
      story.client.send("append", "u" + user, "x".repeat(20_000)).result();
    }
  }

  private static void endStall(Story story, int node) {
    story.node(node).slowWorkers(0);
    story.node(node).unblockWorker();
  }

  private static List<String> messages(int count) {
    return IntStream.range(0, count).mapToObj(StoreFaultsTest::message).toList();
  }

  private static String message(int number) {
    return number + "x".repeat(500);
  }

  @Test
  void aBadBlockInTheLastCopyErasesNothing() {
    try (Story story =
        Story.withSmallLog(1, "disk", "2KB", "fleet.partitions", 6, "settings.log_bytes", "8KB")) {
      messages(40).forEach(story.client::append);
      story.run(ofSeconds(2));
      String other = userLedByAnother(story);
      int last = story.primary();
      List<Integer> others = story.backups();
      story.cluster.nodes.get(last).mayHalt = true;
      story.harms.onHarm(story.node(last), Monitor.Harm.DAMAGED);
      others.forEach(node -> story.stop(node, Machine::powerLoss));
      story.node(last).drive().spoilNextBlockingRead();
      story.client.send("list", Story.USER, 40);
      story.awaitEvent(Seen.logged(Level.ALARM, "needs a full copy"));
      story.node(last).drive().mendBits();
      // Another partition's writes make the store flush.
      messages(40).forEach(body -> story.client.send("append", other, body).result());

      story.stop(last, Machine::kill);
      story.start(last);
      story.run(ofSeconds(10));
      Recovery offer =
          new StoryOperator(story).ask(new Recover(story.config().partition(), 0), Recovery.class);
      assertEquals(last, offer.source());
      assertTrue(offer.lastIndex() > 40);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void aBadLogEntryThatWasAppliedCostsNoCopy(String store) {
    try (Story story = new Story(1, "settings.store", store)) {
      int last = story.primary();
      int behind = story.backups().get(0);
      int lost = story.backups().get(1);
      story.client.append(message(0));
      story.stop(behind, Machine::kill);
      IntStream.range(1, 40).forEach(number -> story.client.append(message(number)));
      story.run(ofSeconds(2));
      story.wipe(lost);
      story.damage(last, message(20));
      story.start(behind);
      story.awaitEvent(Seen.logged(Level.ALARM, "are damaged on disk"));
      story.client.append(message(40));
      assertEquals(messages(41), story.client.bodies());
    }
  }
}
