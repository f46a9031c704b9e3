package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.event;
import static dev.understudy.simulation.check.ExpectedAvailability.restsOnOneNode;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.simulation.trace.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The last node alive is lost too. A killed node refuses connections, so it is found out soon. */
class LastDiskTest {
  @ParameterizedTest
  @CsvSource({
    "1, 3, 1, 0B, true", "2, 3, 2, 0B, true", "3, 3, 1, 0B, false", "4, 3, 2, 0B, false",
    "1, 6, 1, 0B, true", "2, 6, 2, 0B, false", "3, 6, 1, 20GB, false", "4, 6, 2, 20GB, true",
    "1, 16, 1, 20GB, true", "2, 16, 2, 20GB, false"
  })
  void nodesThatFailInTurnComeBackWithoutTheLast(
      long seed, int nodes, int minCopies, String ballast, boolean returnsEmpty) {
    try (Story story =
        new Story(
            seed,
            "fleet.nodes",
            nodes,
            "fleet.ballast",
            ballast,
            "settings.min_copies",
            minCopies)) {
      int last = story.primary();
      List<Integer> others = IntStream.range(0, nodes).filter(n -> n != last).boxed().toList();
      List<StoryClient.Pending> writes = new ArrayList<>();
      for (int turn = 0; turn < others.size(); turn++) {
        story.stop(nextToFail(story, others), Machine::kill);
        writes.add(story.client.sendAppend("after failure " + turn));
        story.run(ofMillis(400));
      }
      story.run(ofSeconds(1));
      assertNull(writes.get(writes.size() - 1).outcome, "acknowledged on one disk");
      story.wipe(last);
      story.run(ofSeconds(10));

      others.forEach(story::start);
      if (returnsEmpty) {
        story.start(last);
      }
      story.client.append("without the last disk");
      writes.forEach(StoryClient.Pending::result);
      assertEquals(nodes, story.client.bodies().size());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void withTwoCopiesRequiredTheLastIsNeverNeededAndNeverReadsStale(long seed) {
    try (Story story = new Story(seed, "settings.min_copies", 2)) {
      int last = story.primary();
      List<Integer> others = story.backups();
      StoryClient.Probe probe = story.client.probe(last);
      story.client.append("on three disks");
      others.forEach(other -> story.stop(other, Machine::kill));
      story.run(ofSeconds(60));
      story.world.cut(List.of(story.node(last)), story.managers());
      story.world.cut(List.of(story.node(last)), others.stream().map(story::node).toList());

      others.forEach(story::start);
      assertEquals(2, story.client.append("on the others"));
      probe.read();
      story.run(ofSeconds(5));
      assertFalse(probe.answers.contains(Status.OK));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void oneThatWentOnAloneIsWaitedFor(long seed) {
    try (Story story = Story.withoutLogKeepers(seed)) {
      int last = story.primary();
      List<Integer> formers = story.backups();
      formers.forEach(former -> story.stop(former, Machine::powerLoss));
      story.client.append("on one disk");
      story.stop(last, Machine::powerLoss);
      formers.forEach(story::start);
      StoryClient.Pending read = story.client.send("unread", Story.USER);
      story.run(ofSeconds(20));
      assertNull(read.outcome, "answered without a saved write");

      story.start(last);
      assertEquals(List.of("on one disk"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @CsvSource({"7, false", "10, true"})
  void theOnlyOtherNodeIsWaitedForThroughARestart(int secondsAway, boolean goesAlone) {
    try (Story story = new Story(1, "fleet.racks", 2, "fleet.nodes", 2, "fleet.replicas", 2)) {
      int leaving = story.backups().get(0);
      story.cluster.nodes.get(leaving).leave(() -> {}, () -> {});
      story.await(() -> !story.node(leaving).isRunning());
      StoryClient.Pending write = story.client.sendAppend("waits");
      story.run(ofSeconds(secondsAway));
      assertEquals(goesAlone, write.outcome != null);
      story.start(leaving);
      assertEquals(1L, write.result());
      assertEquals(
          goesAlone,
          story.count(event(Step.Configured.class, step -> restsOnOneNode(step.config()))) > 0);
    }
  }

  @Test
  void damageToALoneNodesLastWriteDoesNotPassForATornOne() {
    try (Story story = new Story(1, "fleet.replicas", 1)) {
      int lone = story.primary();
      story.client.append("head and tail");
      story.stop(lone, Machine::powerLoss);
      story.damage(lone, "head");
      story.damage(lone, "tail");
      story.start(lone);

      story.assertWaits(ofSeconds(10));
    }
  }

  @ParameterizedTest
  @ValueSource(bytes = {0, 0x55})
  void oneBadSectorCannotHideALoneNodesLastWrite(byte filling) {
    assertWaitsAfterSpoiling(1, filling);
  }

  @ParameterizedTest
  @ValueSource(bytes = {0, 0x55})
  void norCanSeveral(byte filling) {
    assertWaitsAfterSpoiling(8, filling);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aLoneNodeResumesUnaidedWheneverItLosesPower(long seed) {
    try (Story story = new Story(seed, "fleet.replicas", 1)) {
      int lone = story.primary();
      for (int turn = 1; turn <= 20; turn++) {
        StoryClient.Pending write = story.client.sendAppend("x".repeat(300 * turn));
        story.run(ofNanos(150_000L * turn));
        story.stop(lone, Machine::powerLoss);
        story.start(lone);
        assertEquals((long) turn, write.result());
      }
    }
  }

  private static void assertWaitsAfterSpoiling(int sectors, byte filling) {
    try (Story story = new Story(1, "fleet.replicas", 1)) {
      int lone = story.primary();
      story.client.append("x".repeat(5000));
      story.client.append("the last write");
      story.stop(lone, Machine::powerLoss);
      story.spoilSectors(lone, "the last write", sectors, filling);
      story.start(lone);

      story.assertWaits(ofSeconds(10));
    }
  }

  @Test
  void aPartitionThatIsOnlyReadNeverGoesOnAlone() {
    try (Story story = new Story(1)) {
      story.client.append("on three disks");
      story.backups().forEach(backup -> story.stop(backup, Machine::kill));
      for (int second = 0; second < 20; second++) {
        assertEquals(List.of("on three disks"), story.client.bodies());
        story.run(ofSeconds(1));
      }
      assertEquals(
          0, story.count(event(Step.Configured.class, step -> restsOnOneNode(step.config()))));
    }
  }

  /** Whichever the partition would miss most. */
  private static int nextToFail(Story story, List<Integer> others) {
    List<Integer> order = new ArrayList<>(story.config().route().backups());
    order.addAll(others);
    return order.stream().filter(node -> story.node(node).isRunning()).findFirst().orElseThrow();
  }
}
