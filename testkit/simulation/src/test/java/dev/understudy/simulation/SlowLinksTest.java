package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.client.Outcome;
import dev.understudy.emulator.Machine;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that take a link seconds to carry, with heartbeats waiting behind them. */
class SlowLinksTest {
  private static final Seen VERDICT =
      Seen.decided(Event.Kind.NODE_SILENT, Event.Kind.NODE_STALLED, Event.Kind.NODE_DEAD);

  @ParameterizedTest
  @CsvSource({"1, 3, 1", "2, 3, 3", "3, 2, 3"})
  void largeWritesCommitOnSlowLinksAndAreNoFailure(long seed, long replicas, int writes) {
    try (Story story = new Story(seed, "fleet.partitions", 12L, "fleet.replicas", replicas)) {
      story.nodes().forEach(node -> node.limitNetwork(20));
      long version = story.config().version();
      List<StoryClient.Pending> calls = new ArrayList<>();
      for (int i = 0; i < writes; i++) {
        calls.add(story.client.sendAppend(kilobytes(4000)));
      }
      story.run(ofSeconds(2));
      calls.addAll(writeToEveryPartition(story));
      assertAllSucceedWithin(ofSeconds(13), story, calls);
      assertEquals(0, story.count(VERDICT));
      assertEquals(version, story.config().version());
    }
  }

  /** The links need more than 15 s for these, and a new term or member would only add to that. */
  @ParameterizedTest
  @CsvSource({"20, 7, 3, 3", "20, 7, 2, 3", "20, 14, 3, 3", "4, 1, 3, 6"})
  void writesThatFillEveryLinkMoveNoRole(long mbit, int writes, long replicas, long nodes) {
    try (Story story =
        new Story(1, "fleet.partitions", 12L, "fleet.replicas", replicas, "fleet.nodes", nodes)) {
      story.nodes().forEach(node -> node.limitNetwork(mbit));
      Seen change = Seen.decided(Event.Kind.RECONFIGURED, Event.Kind.CUT).orElse(VERDICT);
      long before = story.count(change);

      List<StoryClient.Pending> calls = new ArrayList<>();
      for (int i = 0; i < writes; i++) {
        calls.add(story.client.send("append", "user" + i, kilobytes(4000)));
      }

      assertAllSucceedWithin(ofSeconds(60), story, calls);
      assertEquals(before, story.count(change));
    }
  }

  @Test
  void aNewLinkMayTakeLongerToOpenThanAnOpenOneMayBeSilent() {
    try (Story story = new Story(1, "fleet.nodes", 4L, "fleet.racks", 4L)) {
      List<Machine> spare = new ArrayList<>(story.nodes());
      story.config().members().forEach(member -> spare.remove(story.node(member.node())));
      spare.get(0).degradeNetwork(0, ofMillis(250));
      story.run(ofSeconds(10));

      new StoryOperator(story).finish(new OperatorMessage.Drain(story.backups().get(0)));

      assertEquals(0, story.count(VERDICT.orElse(Seen.decided(Event.Kind.CUT))));
    }
  }

  /** Leases lapse. Under a stream of such writes, a read that is refused never gets its round. */
  @Test
  void aReadIsKeptWhileItsHeartbeatWaitsBehindALargeWrite() {
    try (Story story = new Story(1)) {
      StoryClient.Probe reader = story.client.probe(story.primary());
      story.nodes().forEach(node -> node.limitNetwork(10));
      story.client.sendAppend(kilobytes(4000));
      story.awaitEvent(Seen.received(CallMessage.WriteRequest.class));
      story.run(ofSeconds(1));

      assertEquals(CallMessage.Status.OK, reader.ask());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargeResultCrossesSlowLinksOnce(boolean relayed) {
    try (Story story = new Story(1)) {
      Machine primary = story.node(story.primary());
      if (relayed) {
        story.world.cut(List.of(story.client.machine), List.of(primary));
      }
      story.client.append(kilobytes(3900));
      story.run(Story.LIMIT);
      story.client.append("small");
      Seen read = Seen.received(CallMessage.ReadRequest.class).on(primary);
      long before = story.count(read);
      story.client.machine.limitNetwork(20);
      story.nodes().forEach(node -> node.limitNetwork(20));
      assertAllSucceedWithin(Story.LIMIT, story, List.of(story.client.send("list", Story.USER, 2)));
      assertEquals(before + 1, story.count(read));
    }
  }

  @Test
  void aLargeWriteCrossesSlowLinksOnceThroughARelay() {
    try (Story story = new Story(1)) {
      Machine primary = story.node(story.primary());
      story.world.cut(List.of(story.client.machine), List.of(primary));
      story.client.append("through a backup");
      Seen write = Seen.received(CallMessage.WriteRequest.class).on(primary);
      long before = story.count(write);
      story.nodes().forEach(node -> node.limitNetwork(20));
      assertAllSucceedWithin(Story.LIMIT, story, List.of(story.client.sendAppend(kilobytes(4000))));
      assertEquals(before + 1, story.count(write));
    }
  }

  @Test
  void loopsThatShareOneFullLinkAreNotTakenForSilent() {
    try (Story story = new Story(1, "fleet.nodes", 9L, "fleet.partitions", 36L)) {
      story.nodes().forEach(node -> node.limitNetwork(5));
      List<StoryClient.Pending> calls = new ArrayList<>();
      for (int i = 0; i < 16; i++) {
        calls.add(story.client.send("append", "user" + i, kilobytes(500)));
      }
      assertAllSucceedWithin(Story.LIMIT, story, calls);
      assertEquals(0, story.count(VERDICT));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 6, 9})
  void oneBackupThatFallsEverFurtherBehindIsLeftOut(long mbit) {
    try (Story story = new Story(mbit)) {
      story.node(story.backups().get(0)).limitNetwork(mbit);
      List<StoryClient.Pending> calls = new ArrayList<>();
      for (int i = 0; i < 60; i++) {
        calls.add(story.client.sendAppend(kilobytes(1000)));
        story.run(ofMillis(500));
        if (i >= 16) {
          assertEquals(Outcome.OK, calls.get(i - 16).outcome, "write " + (i - 16) + " after 8 s");
        }
      }
    }
  }

  @Test
  void aBackupThatIsFarSlowerThanOtherSlowLinksIsLeftOut() {
    try (Story story = new Story(1)) {
      story.nodes().forEach(node -> node.limitNetwork(50));
      story.node(story.backups().get(0)).limitNetwork(1);

      assertAllSucceedWithin(Story.LIMIT, story, List.of(story.client.sendAppend(kilobytes(4000))));
    }
  }

  @Test
  void soIsOneAtTheEndOfItsPrimarysOnlyLink() {
    try (Story story = new Story(1, "fleet.replicas", 2L)) {
      story.run(Story.LIMIT);
      story.node(story.backups().get(0)).limitNetwork(1);

      assertAllSucceedWithin(Story.LIMIT, story, List.of(story.client.sendAppend(kilobytes(4000))));
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 6", "2, 14"})
  void oneSlowBackupDoesNotHoldUpItsPrimarysPartitions(long replicas, int seconds) {
    try (Story story = new Story(1, "fleet.partitions", 12L, "fleet.replicas", replicas)) {
      story.node(story.backups().get(0)).limitNetwork(4);
      List<StoryClient.Pending> calls = new ArrayList<>();
      for (int i = 0; i < 4; i++) {
        calls.add(story.client.sendAppend(kilobytes(4000)));
      }
      story.run(ofMillis(500));
      calls.addAll(writeToEveryPartition(story));
      assertAllSucceedWithin(ofSeconds(seconds), story, calls);
    }
  }

  @Test
  void aPrimaryBehindTheOnlySlowLinkGivesWay() {
    try (Story story = new Story(1)) {
      story.node(story.primary()).limitNetwork(4);
      StoryClient.Pending large = story.client.sendAppend(kilobytes(4000));
      assertAllSucceedWithin(Story.LIMIT, story, List.of(large));
    }
  }

  @Test
  void aPrimaryThatStopsInTheMiddleOfALargeWriteIsReplaced() {
    try (Story story = new Story(1)) {
      story.nodes().forEach(node -> node.limitNetwork(20));
      int primary = story.primary();
      StoryClient.Pending large = story.client.sendAppend(kilobytes(4000));
      story.run(ofSeconds(3));
      assertNull(large.outcome);
      story.stop(primary, Machine::pause);
      assertEquals(Outcome.OK, large.await());
      assertNotEquals(primary, story.primary());
    }
  }

  private static List<StoryClient.Pending> writeToEveryPartition(Story story) {
    List<StoryClient.Pending> calls = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      calls.add(story.client.send("append", "user" + i, "small"));
    }
    return calls;
  }

  private static void assertAllSucceedWithin(
      Duration limit, Story story, List<StoryClient.Pending> calls) {
    story.world.runUntil(() -> calls.stream().allMatch(call -> call.outcome != null), limit);
    assertEquals(0, calls.stream().filter(call -> call.outcome != Outcome.OK).count(), "open");
  }

  private static String kilobytes(int count) {
    return "x".repeat(count << 10);
  }
}
