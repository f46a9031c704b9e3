package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.applied;
import static dev.understudy.simulation.Seen.received;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.RequestId;
import dev.understudy.emulator.Machine;
import dev.understudy.node.link.PeerMessage.Heartbeat;
import dev.understudy.protocol.CallMessage.Status;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deposed primary reads nothing old, and a retry that crosses a failover counts once. */
class FailoverTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aPrimaryPausedForThreeSecondsServesNoStaleReadWhenItWakes(long seed) {
    try (Story story = new Story(seed, "fleet.partitions", 6)) {
      int old = story.primary();
      StoryClient.Probe probe = story.client.probe(old);
      assertEquals(Status.OK, probe.ask());
      story.node(old).pause();
      // This read is the first thing that the node finds on waking, ahead of any news.
      probe.read();
      assertEquals(1, story.client.append("new"));
      story.run(ofSeconds(3));
      story.node(old).resume();
      story.await(() -> probe.answers.size() == 2);
      assertEquals(Status.NOT_PRIMARY, probe.answers.get(1));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void renewedLinksToTheSamePeersDoNotReviveAnOldTerm(long seed) {
    try (Story story = new Story(seed, "fleet.partitions", 6)) {
      int old = story.primary();
      StoryClient.Probe probe = story.client.probe(old);
      story.node(old).pause();
      story.world.cut(List.of(story.node(old)), story.managers());
      story.client.append("new");
      story.run(ofSeconds(3));
      long heartbeats = story.count(received(Heartbeat.class).on(story.node(old)));
      story.node(old).resume();
      for (int read = 0; read < 200; read++) {
        probe.read();
        story.run(ofMillis(read < 100 ? 1 : 20));
      }
      assertTrue(
          story.count(received(Heartbeat.class).on(story.node(old))) > heartbeats + 20,
          "the links came back");
      assertEquals(Collections.nCopies(200, Status.NOT_PRIMARY), probe.answers);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void aRetryAcrossAFailoverIsAppliedOnce(String store) {
    try (Story story = new Story(1, "settings.store", store)) {
      int old = story.primary();
      story.client.append("first");
      story.world.cutOneWay(List.of(story.node(old)), List.of(story.client.machine));
      StoryClient.Pending unheard = story.client.sendAppend("second");
      story.awaitEvent(applied("second").on(story.node(old)).in(0));
      story.stop(old, Machine::powerLoss);
      assertNull(unheard.outcome);
      assertEquals(2L, unheard.result());
      assertEquals(List.of("first", "second"), story.client.bodies());
      assertTrue(
          story.count(applied("a repeat").on(story.node(story.primary())).in(0)) >= 1,
          "the retry reached the log");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void anIdRetriedByAnotherProcessAfterEveryNodeRestartedIsAppliedOnce(String store) {
    try (Story story = Story.withSmallLog(1, store, "8KB")) {
      RequestId id = story.client.client.newId();
      assertEquals(1L, story.client.sendAppend(id, "once").result());
      IntStream.range(0, 300).forEach(i -> story.client.append("x".repeat(300)));
      story.run(ofSeconds(2));
      IntStream.range(0, 3).forEach(node -> story.stop(node, Machine::powerLoss));
      IntStream.range(0, 3).forEach(story::start);
      assertEquals(1L, new StoryClient(story).sendAppend(id, "once").result());
      assertEquals(301, story.client.bodies().size());
      assertEquals(
          3, story.count(applied(2).in(0)), "the id came from a checkpoint, not from a replay");
    }
  }
}
