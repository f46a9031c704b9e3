package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.applied;
import static dev.understudy.simulation.Seen.became;
import static dev.understudy.simulation.Seen.copyReceived;
import static dev.understudy.simulation.Seen.decided;
import static dev.understudy.simulation.Seen.event;
import static dev.understudy.simulation.Seen.received;
import static dev.understudy.simulation.Seen.sent;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import dev.understudy.client.Outcome;
import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.CallMessage.WriteRequest;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Proposal;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.ReportMessage.Propose;
import dev.understudy.simulation.trace.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Faults that other replicated systems have shipped, each retold for primary-backup replication.
 */
class KnownFaultsTest {
  /** As in rDSN. The primary has sent an entry that it never logged, and is back within grace. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aQuicklyRestartedPrimaryDoesNotReuseAnIndexInItsOldTerm(long seed) {
    try (Story story = new Story(seed)) {
      story.client.append("saved");
      Config before = story.config();
      int old = story.primary();
      story.node(old).drive().stall(true);
      StoryClient doomed = new StoryClient(story);
      doomed.sendAppend("unlogged");
      story.awaitEvent(
          event(Step.Synced.class, step -> step.index() == 3)
              .on(story.node(story.backups().get(0)))
              .in(0));
      doomed.machine.powerLoss();
      story.stop(old, Machine::powerLoss);
      story.start(old);
      assertEquals(3, story.client.append("different"));
      assertTrue(story.config().term() > before.term());
      story.awaitWhole(3);
      story.run(ofSeconds(1));
      assertEquals(List.of("saved", "unlogged", "different"), story.client.bodies());
      assertEquals(3, story.count(applied(3).also(applied("unlogged")).in(0)));
    }
  }

  /** As in Pegasus. What a new member has acknowledged must be on its own disk. */
  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void aLearnerThatCrashesRightAfterCatchingUpReopensWithAllThatItAcknowledged(String store) {
    try (Story story = new Story(1, "settings.store", store)) {
      int learner = story.backups().get(0);
      int other = story.backups().get(1);
      int primary = story.primary();
      story.wipe(learner);
      List<String> saved = appendMany(story, 20);
      story.start(learner);
      story.awaitWhole(3);
      saved.addAll(appendMany(story, 5));
      story.stop(learner, Machine::powerLoss);
      story.start(learner);
      story.await(() -> story.count(became(Activity.FOLLOWING).on(story.node(learner)).in(0)) >= 3);
      story.run(ofSeconds(1));
      story.stop(primary, Machine::powerLoss);
      story.stop(other, Machine::powerLoss);
      assertEquals(saved, story.client.bodies());
      assertEquals(learner, story.primary());
    }
  }

  /** As in Pegasus. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aPartitionWhoseEveryDiskIsGoneIsUnavailableAndNotRecreated(int replicas) {
    try (Story story = new Story(1, "fleet.replicas", replicas)) {
      story.client.append("saved");
      List<Integer> members = story.config().nodes();
      members.forEach(story::wipe);
      members.forEach(story::start);
      StoryClient.Pending read = story.client.send("unread", Story.USER);
      StoryClient.Pending write = story.client.sendAppend("more");
      story.run(ofSeconds(90));
      assertNull(read.outcome);
      assertNull(write.outcome);
      assertEquals(Member.NOBODY, story.config().primary());
    }
  }

  /** As in the clients of Pegasus and CockroachDB. No connection is reset. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aClientLeavesAPrimaryThatHasGoneSilent(long seed) {
    try (Story story = new Story(seed)) {
      story.client.append("first");
      story.node(story.primary()).isolate();
      assertAppendTakesAtMost(story, 1200);
    }
  }

  /** As in Kafka's KIP-903. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aDelayedPromotionDoesNotAdmitALearnerThatHasLostItsDisk(long seed) {
    try (Story story = new Story(seed)) {
      int learner = story.backups().get(0);
      int primary = story.primary();
      story.wipe(learner);
      List<String> saved = appendMany(story, 5);
      story.start(learner);
      story.awaitEvent(became(Activity.FOLLOWING).on(story.node(learner)).in(0));
      // A primary that has not acknowledged its configuration would be replaced during the cut.
      story.run(ofMillis(300));
      long caughtUpDisk = story.config().learners().get(0).disk();
      Runnable deliver = story.world.cutOneWay(List.of(story.node(primary)), story.managers());
      story.awaitEvent(
          sent(Propose.class, asked -> asked.proposal().kind() == Proposal.Kind.MEMBERS)
              .on(story.node(primary)));
      story.wipe(learner);
      story.start(learner);
      story.awaitEvent(decided(Event.Kind.DISK_REPLACED));
      story.world.cut(
          List.of(story.node(learner)),
          story.nodes().stream().filter(node -> node != story.node(learner)).toList());
      deliver.run();
      story.awaitEvent(
          received(Propose.class, asked -> asked.proposal().kind() == Proposal.Kind.MEMBERS));
      story.run(ofMillis(100));
      assertTrue(
          story.config().members().stream()
              .noneMatch(member -> member.disk() == caughtUpDisk || member.node() == learner));
      story.stop(primary, Machine::kill);
      story.world.heal();
      assertEquals(saved, story.client.bodies());
      assertNotEquals(learner, story.primary());
    }
  }

  /** As in Kafka's KIP-101 and KIP-279. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void quickFailoversWithDifferentTailsLoseNothingAndConverge(long seed) {
    try (Story story = new Story(seed, "fleet.nodes", 4)) {
      int first = story.primary();
      int restarted = story.backups().get(0);
      story.client.append("acknowledged");
      // The backup has the entry, but has not heard that it is committed.
      story.stop(restarted, Machine::powerLoss);
      leaveUncommittedTail(story, "tail of the first");
      story.start(restarted);
      story.awaitEvent(became(Activity.SERVING).notOn(story.node(first)).in(0));
      int second = story.primary();
      leaveUncommittedTail(story, "tail of the second");
      story.start(first);
      story.client.append("last");
      story.start(second);
      story.awaitWhole(3);
      story.run(ofSeconds(1));
      assertEquals(List.of("acknowledged", "last"), story.client.bodies());
      for (Member member : story.config().members()) {
        assertTrue(
            story.count(applied("last").orElse(copyReceived()).on(story.node(member.node())).in(0))
                > 0);
      }
      assertEquals(0, story.count(applied("tail of")));
    }
  }

  /** As in CockroachDB. */
  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void aPrimaryWhoseSyncHangsLosesItsPartitions(String store) {
    try (Story story = new Story(1, "settings.store", store)) {
      story.client.append("first");
      int old = story.primary();
      story.node(old).drive().stall(true);
      assertAppendTakesAtMost(story, 4000);
      assertNull(story.config().member(old));
    }
  }

  /** As in CockroachDB. The leader dies at each point of the leases' cycle in turn. */
  @ParameterizedTest
  @ValueSource(ints = {0, 25, 50, 75, 99})
  void losingTheManagerLeaderStopsNoHealthyPartition(int offsetMillis) {
    try (Story story = new Story(1, "fleet.partitions", 6)) {
      story.run(ofMillis(offsetMillis));
      long version = story.config().version();
      story.cluster.managers.get(story.cluster.managerLeader()).hold(Machine::powerLoss);
      for (int step = 0; step < 60; step++) {
        assertAppendTakesAtMost(story, 10);
        StoryClient.Pending read = story.client.send("unread", "u" + step);
        story.run(ofMillis(50));
        assertEquals(Outcome.OK, read.outcome);
      }
      assertEquals(version, story.config().version());
    }
  }

  /** As in TiKV. {@link FailoverTest} has the primary that is paused past its lease. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aPrimaryThatHasHandedOverRefusesReadsAtOnce(long seed) {
    try (Story story = new Story(seed)) {
      int old = story.primary();
      StoryClient.Probe probe = story.client.probe(old);
      assertEquals(Status.OK, probe.ask());
      story.cluster.nodes.get(old).leave(() -> {}, () -> fail("slow to stop"));
      story.awaitEvent(became(Activity.RELEASED).on(story.node(old)).in(0));
      // It hears no more news, and the leases that it was granted have not run out.
      story.world.cutOneWay(story.managers(), List.of(story.node(old)));
      story.world.cutOneWay(story.nodes(), List.of(story.node(old)));
      probe.read();
      story.awaitEvent(became(Activity.SERVING).notOn(story.node(old)).in(0));
      // Once every manager has the new route, a new client writes, well within the old leases.
      long handedOver = story.world.nanos();
      story.await(
          () ->
              story.count(
                      event(
                              Step.Configured.class,
                              step -> step.config().primary().node() == story.primary())
                          .in(0))
                  >= 3);
      new StoryClient(story).append("new");
      assertTrue(story.world.nanos() - handedOver <= ofMillis(200).toNanos());
      probe.read();
      story.await(() -> probe.answers.size() == 3);
      assertFalse(probe.answers.subList(1, 3).contains(Status.OK), probe.answers.toString());
    }
  }

  /** As in Ratis. The answer is held up for longer than ids are remembered. */
  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void aRetryThatOutlivesItsIdIsNeverAppliedTwice(String store) {
    try (Story story = Story.withSmallLog(1, store, "8KB", "settings.id_window", "1s")) {
      StoryClient other = new StoryClient(story);
      story.client.append("first");
      Runnable heal = story.world.cutOneWay(story.nodes(), List.of(story.client.machine));
      StoryClient.Pending unheard = story.client.sendAppend("once");
      story.nodes().forEach(node -> node.drive().slow(ofMillis(100)));
      IntStream.range(0, 60).forEach(i -> other.send("append", "bob", "x".repeat(1000)).result());
      story.stop(story.primary(), Machine::powerLoss);
      heal.run();
      assertEquals(Outcome.UNKNOWN, unheard.await());
      assertTrue(
          story.count(
                  applied("once")
                      .also(
                          event(
                              Step.Applied.class,
                              step -> step.status() == CallMessage.Status.EXPIRED)))
              > 0);
      assertEquals(List.of("first", "once"), other.bodies());
    }
  }

  /** As in SOFAJRaft. Checkpoints fall due among batches of writes, and then the power fails. */
  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void aCheckpointTakenAmidWritesMatchesItsPosition(String store) {
    try (Story story = Story.withSmallLog(1, store, "4KB")) {
      List<StoryClient.Pending> sent = new ArrayList<>();
      for (int crash = 0; crash < 3; crash++) {
        for (int batch = 0; batch < 30; batch++) {
          IntStream.range(0, 10)
              .forEach(i -> sent.add(story.client.sendAppend(sent.size() + "x".repeat(100))));
          story.run(ofMillis(1 + crash));
        }
        IntStream.range(0, 3).forEach(node -> story.stop(node, Machine::powerLoss));
        IntStream.range(0, 3).forEach(story::start);
        sent.forEach(StoryClient.Pending::result);
      }
      List<String> bodies = story.client.bodies();
      assertEquals(sent.size(), bodies.size());
      IntStream.range(0, sent.size())
          .forEach(
              i ->
                  assertEquals(
                      i + "x".repeat(100),
                      bodies.get((int) (long) (Long) sent.get(i).result() - 1)));
      assertTrue(story.count(applied(2).in(0)) < 3 * 4, "some restart began from a checkpoint");
    }
  }

  /** Has the primary log a write that reaches no other node, and then cuts its power. */
  private static void leaveUncommittedTail(Story story, String body) {
    int primary = story.primary();
    StoryClient doomed = new StoryClient(story);
    Runnable heal = story.world.cutOneWay(List.of(story.node(primary)), story.nodes());
    doomed.sendAppend(body);
    story.awaitEvent(received(WriteRequest.class).on(story.node(primary)).in(0));
    story.run(ofMillis(10));
    doomed.machine.powerLoss();
    story.stop(primary, Machine::powerLoss);
    heal.run();
  }

  private static List<String> appendMany(Story story, int count) {
    List<String> bodies = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      bodies.add("at " + story.world.nanos());
      story.client.append(bodies.get(i));
    }
    return bodies;
  }

  private static void assertAppendTakesAtMost(Story story, long millis) {
    long start = story.world.nanos();
    story.client.append("timed");
    long waited = (story.world.nanos() - start) / 1_000_000;
    assertTrue(waited <= millis, "waited " + waited + " ms");
  }
}
