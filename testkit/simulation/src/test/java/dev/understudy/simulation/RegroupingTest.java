package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment.Level;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.simulation.trace.Step;
import dev.understudy.state.runs.file.StoreManifest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams divide and merge by themselves, and no write is lost or copied for that. */
class RegroupingTest {
  private static final List<Integer> NODES = List.of(0, 1, 2);
  private static final List<String> USERS = IntStream.range(0, 40).mapToObj(n -> "u" + n).toList();

  /** Each node should lead two streams. The first regrouping comes about a second after this. */
  private static Story story(int partitions, int streams, Object... more) {
    Object[] usual = {
      "settings.store",
      "disk",
      "fleet.partitions",
      partitions,
      "settings.streams",
      streams,
      "settings.regroup",
      2
    };
    return new Story(1, Stream.concat(Stream.of(usual), Stream.of(more)).toArray());
  }

  private static void awaitDivision(Story story) {
    assertEquals(1, sizes(story).size(), "it has been divided too soon");
    story.await(() -> sizes(story).size() > 1);
  }

  private static void blackOut(Story story) {
    NODES.forEach(node -> story.stop(node, Machine::powerLoss));
    NODES.forEach(story::start);
  }

  private static void awaitAllWhole(Story story) {
    new StoryOperator(story).awaitWhole();
  }

  /** An append gives the message's number, which shows that all earlier ones are there once. */
  private static void appendToAll(Story story, long number) {
    USERS.stream()
        .map(user -> story.client.send("append", user, "x".repeat(200)))
        .toList()
        .forEach(call -> assertEquals(number, call.result()));
  }

  private static List<Integer> sizes(Story story) {
    return story.configs().distinct().map(config -> config.partitions().size()).sorted().toList();
  }

  @Test
  void lonePartitionsAreGatheredWithNoCopy() {
    try (Story story = story(1200, 0)) {
      long written = 0;
      // A share is 200. Each of the three primaries may be left with one stream that is small.
      while (sizes(story).stream().filter(size -> size < 120).count() > 3) {
        appendToAll(story, ++written);
        assertTrue(story.world.nanos() < ofSeconds(30).toNanos(), () -> "still " + sizes(story));
        story.run(Duration.ofMillis(100));
      }
      List<Integer> gathered = sizes(story);
      assertTrue(gathered.stream().allMatch(size -> 1 < size && size <= 400), gathered::toString);
      assertEquals(1200, gathered.stream().mapToInt(size -> size).sum());
      blackOut(story);
      appendToAll(story, ++written);
      assertEquals(0, story.count(Seen.copyReceived()));
    }
  }

  @Test
  void aLargeStreamIsDivided() {
    try (Story story = story(60, 1)) {
      appendToAll(story, 1);
      story.await(() -> sizes(story).size() == 6);
      appendToAll(story, 2);
      assertEquals(List.of(10, 10, 10, 10, 10, 10), sizes(story));
      assertEquals(0, story.count(Seen.copyReceived()));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesBeyondTheEndAreSentAgainAndTakeEffectOnce(boolean isOneBehind) {
    try (Story story = story(60, 1)) {
      story.managers().forEach(manager -> manager.drive().slow(Duration.ofMillis(30)));
      Machine primary = story.node(story.primary());
      primary.degradeNetwork(0, Duration.ofMillis(5));
      List<StoryClient.Pending> writes = new ArrayList<>();
      for (int millis = 0; millis < 3000; millis += 2) {
        story.world.after(
            Duration.ofMillis(millis), () -> writes.add(story.client.sendAppend("x")));
      }
      story.awaitEvent(Seen.sent(ReportMessage.End.class));
      List<Machine> behind = isOneBehind ? List.of(story.node(story.backups().get(0))) : List.of();
      Runnable heal = story.world.cutOneWay(List.of(primary), behind);
      awaitDivision(story);
      story.run(Duration.ofMillis(20));
      heal.run();
      story.run(ofSeconds(3));

      assertEquals(1500, writes.stream().map(StoryClient.Pending::result).distinct().count());
      assertEquals(1501L, story.client.append("last"));
      assertTrue(
          story.count(
                  Seen.sent(
                      CallMessage.Response.class,
                      reply -> reply.status() == CallMessage.Status.UNCERTAIN))
              > 0);
      assertEquals(0, story.count(Seen.copyReceived()));
    }
  }

  /** The log rolls all the time, and nothing has been flushed of the partitions that are idle. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 20, 200})
  void aBlackoutAfterADivisionLosesNothing(int laterWrites) {
    try (Story story = story(60, 1, "settings.segment_bytes", "16KB")) {
      appendToAll(story, 1);
      awaitDivision(story);
      story.run(Duration.ofMillis(laterWrites > 1 ? 2000 : 0));
      IntStream.range(0, laterWrites).forEach(unused -> story.client.append("y".repeat(4000)));

      blackOut(story);

      appendToAll(story, 2);
      assertEquals(0, story.count(Seen.copyReceived()));
    }
  }

  @Test
  void aParentsLogStaysUntilTheListOfItsLastCheckpointIsDurable() {
    long seed = 202_701_340_367L;
    Simulation simulation = new Simulation(Drawn.by(seed), Subject.inbox(), seed);
    assertEquals(List.of(), simulation.run().report().violations());
  }

  /** Such a log has no entry that the child needs, but a start finds the parent's state by it. */
  @Test
  void soDoesAnEmptyOneUntilTheListHasItsChild() {
    Object[] more = Story.smallLog("memory", "8KB", "settings.log_bytes", "64KB", "fleet.nodes", 4);
    try (Story story = story(60, 0, more)) {
      // The gathering waits until this node has gone with its memory store.
      StoryOperator operator = new StoryOperator(story);
      operator.finish(new OperatorMessage.Drain(3));
      // The copies leave the last one's logs empty.
      for (int node : List.of(2, 1, 0)) {
        USERS.forEach(user -> story.client.send("append", user, "y".repeat(20_000)).result());
        story.wipe(node);
        story.cluster.withDiskStore.add(node);
        story.start(node);
        story.run(ofSeconds(10));
      }
      story.node(0).drive().freezeName(StoreManifest.NAME);
      story.cluster.nodes.get(3).mayHalt = true;
      operator.finish(new OperatorMessage.RemoveNode(3));
      story.await(() -> sizes(story).size() < 60);
      story.run(ofSeconds(3));
      assertEquals(0, story.count(Seen.event(Step.CopyDeleted.class).on(story.node(0))));
      long copies = story.count(Seen.copyReceived());

      story.stop(0, Machine::kill);
      story.node(0).drive().heal();
      story.start(0);

      story.run(ofSeconds(10));
      appendToAll(story, 4);
      assertEquals(copies, story.count(Seen.copyReceived()));
    }
  }

  @Test
  void theRowsOutliveTheParentsLog() {
    try (Story story = story(60, 0, "settings.segment_bytes", "16KB")) {
      appendToAll(story, 1);
      story.await(() -> sizes(story).size() == 6);
      for (int round = 0; round < 20; round++) {
        story.run(ofSeconds(1));
        IntStream.range(0, 10).forEach(unused -> story.client.append("y".repeat(4000)));
      }
      assertTrue(story.world.coverage().counts().get("a log that has ended is removed") >= 3 * 60);
      appendToAll(story, 2);

      blackOut(story);

      appendToAll(story, 3);
    }
  }

  @Test
  void anImageFromBeforeTheEndTakesACopy() {
    try (Story story = story(60, 1)) {
      int behind = story.backups().get(0);
      appendToAll(story, 1);
      Drive.Snapshot image = story.image(behind);
      appendToAll(story, 2);
      awaitDivision(story);
      story.run(Duration.ofMillis(100));

      story.rollBack(behind, image);
      story.start(behind);

      story.run(ofSeconds(5));
      awaitAllWhole(story);
      assertEquals(6, story.count(Seen.copyReceived()));
      appendToAll(story, 3);
    }
  }

  @Test
  void aDeposedPrimaryDoesNotReviveTheParent() {
    try (Story story = story(60, 1, "fleet.nodes", 4, "settings.copy_delay", "1s")) {
      int deposed = story.primary();
      appendToAll(story, 1);
      story.node(deposed).isolate();
      awaitDivision(story);
      appendToAll(story, 2);
      story.world.cut(List.of(story.node(deposed)), story.managers());

      story.node(deposed).rejoin();

      story.run(ofSeconds(10));
      appendToAll(story, 3);
      assertEquals(0, story.count(Seen.logged(Level.ALARM)));
    }
  }

  @Test
  void anEndThatComesAfterTheNextTermIsRefused() {
    try (Story story = story(60, 1)) {
      int first = story.primary();
      story.node(first).degradeNetwork(0, Duration.ofMillis(5));
      story.awaitEvent(Seen.sent(ReportMessage.End.class));
      Runnable heal = story.world.cutOneWay(List.of(story.node(first)), story.world.machines());
      story.await(() -> story.primary() != first);
      appendToAll(story, 1);

      heal.run();

      story.run(ofSeconds(10));
      appendToAll(story, 2);
    }
  }

  @Test
  void managersThatMayBeImagesRegroupNothingUntilTheyHaveHeardEveryNode() {
    try (Story story = story(60, 1, "fleet.nodes", 4)) {
      int idle = IntStream.range(0, 4).filter(node -> !story.config().names(node)).sum();
      story.stop(idle, Machine::powerLoss);
      story.cluster.managers.forEach(manager -> manager.hold(Machine::powerLoss));
      story.cluster.managers.forEach(Host::release);

      story.run(ofSeconds(60));

      assertEquals(List.of(60), sizes(story));
      story.start(idle);
      awaitDivision(story);
    }
  }

  @Test
  void aRebuildGoesOnWithChildrenOfWhichOneMemberHasHeard() {
    try (Story story = story(60, 1)) {
      appendToAll(story, 1);
      List<Machine> backups = story.backups().stream().map(story::node).toList();
      story.awaitEvent(Seen.received(ReportMessage.End.class));
      Runnable hearPrimary = story.world.cut(backups, List.of(story.node(story.primary())));
      Runnable hearManagers = story.world.cut(backups, story.managers());
      awaitDivision(story);
      story.run(Duration.ofMillis(20));
      RebuildTest.wipeManagers(story, 2);
      hearManagers.run();
      story.run(ofSeconds(3));

      new RebuildTest.Command(story).run(true);

      hearPrimary.run();

      awaitAllWhole(story);
      appendToAll(story, 2);
      assertEquals(6, sizes(story).size());
      assertEquals(0, story.count(Seen.copyReceived()));
    }
  }

  /** The parent's members have been drained, and keep its log until it is trimmed. */
  @Test
  void aLogThatHasEndedClaimsNothingInARebuild() {
    try (Story story = story(60, 1, "fleet.nodes", 6)) {
      List<Integer> first = story.config().nodes();
      appendToAll(story, 1);
      List<Drive.Snapshot> images = RestoredManagersTest.images(story);
      awaitDivision(story);
      StoryOperator operator = new StoryOperator(story);
      first.forEach(node -> operator.finish(new OperatorMessage.Drain(node)));
      appendToAll(story, 2);
      story.run(ofSeconds(5));
      List<Integer> last = story.config().nodes();
      last.forEach(story::wipe);
      RestoredManagersTest.restore(story, images);
      last.forEach(story::start);

      story.await(
          () ->
              story.config().primary().equals(Member.NOBODY)
                  && story.config().partitions().size() == 60);

      assertEquals(List.of(), story.config().members());
      story.assertWaits(ofSeconds(10));
    }
  }

  @Test
  void aRemovedNodeThatStoresOnlyAParentStaysOutAfterARebuild() {
    try (Story story = story(60, 1, "fleet.nodes", 4, "settings.copy_delay", "2s")) {
      int removed = story.backups().get(0);
      appendToAll(story, 1);
      assertEquals(1, sizes(story).size(), "it has been divided too soon");
      story.cluster.nodes.get(removed).mayHalt = true;
      story.node(removed).pause();
      new StoryOperator(story).finish(new OperatorMessage.RemoveNode(removed));
      story.await(() -> sizes(story).size() > 1);
      story.run(ofSeconds(3));
      RebuildTest.wipeManagers(story, 2);
      story.node(removed).resume();
      story.run(ofSeconds(3));

      new RebuildTest.Command(story).run(true);

      story.await(() -> !story.node(removed).isRunning());
      assertEquals(3, new StoryOperator(story).status().nodes());
    }
  }

  @Test
  void recoverGoesOnFromWhatAFormerHoldsOfTheParent() {
    try (Story story = story(60, 1, "fleet.nodes", 4, "settings.copy_delay", "4s")) {
      int former = story.backups().get(0);
      int other = story.backups().get(1);
      // A stream that lacks a member is not divided.
      story.stop(other, Machine::kill);
      appendToAll(story, 1);
      story.run(ofSeconds(2));
      story.stop(former, Machine::kill);
      story.start(other);
      awaitDivision(story);
      appendToAll(story, 2);
      List<Integer> members = story.config().nodes();
      members.forEach(story::wipe);
      members.forEach(story::start);
      story.start(former);

      OperatorMessage.RecoveryOfAll offer = new StoryOperator(story).recoverAll();

      assertTrue(offer.sample().get(0).loss().contains("from before a regrouping"));
      appendToAll(story, 2);
      story.stop(former, Machine::powerLoss);
      story.start(former);
      awaitAllWhole(story);
      appendToAll(story, 3);
    }
  }

  /** The inspection waits for a paused node, and meanwhile the stream serves and is divided. */
  @Test
  void aDryRunOffersNothingOfALogThatHasEndedMeanwhile() {
    try (Story story = story(60, 1, "fleet.nodes", 4)) {
      List<Integer> members = story.config().nodes();
      int other = 6 - members.stream().mapToInt(node -> node).sum();
      members.forEach(node -> story.node(node).pause());
      story.run(ofSeconds(10));
      story.node(other).pause();
      story.world.after(Duration.ofMillis(20), () -> members.forEach(n -> story.node(n).resume()));
      story.world.after(Duration.ofMillis(3400), story.node(other)::resume);

      OperatorMessage.Refused refusal =
          new StoryOperator(story)
              .ask(new OperatorMessage.Recover(0, 0), OperatorMessage.Refused.class);

      assertTrue(refusal.toString().contains("has served again"), refusal.toString());
      appendToAll(story, 1);
    }
  }

  /** They are the lightest by their partitions, so their nodes hold no more than before. */
  @Test
  void dividingHotPartitionsOutCopiesNothing() {
    Object[] settings = {
      "settings.store",
      "disk",
      "fleet.nodes",
      6,
      "fleet.partitions",
      1200,
      "settings.streams",
      12,
      "settings.regroup",
      2
    };
    try (Story story = Story.withoutEvents(1, settings)) {
      List<Integer> holders = story.config().nodes();
      List<Long> before = partitionsOnEachNode(story);
      for (int step = 0; step < 3000; step++) {
        IntStream.range(0, 30).forEach(unused -> story.client.send("unread", Story.USER));
        story.run(Duration.ofMillis(10));
      }
      assertTrue(story.config().partitions().size() < 10, sizes(story).toString());
      assertEquals(Set.copyOf(holders), Set.copyOf(story.config().nodes()));
      assertEquals(before, partitionsOnEachNode(story));
    }
  }

  private static List<Long> partitionsOnEachNode(Story story) {
    return IntStream.range(0, story.nodes().size())
        .mapToObj(node -> story.configs().filter(config -> config.names(node)).count())
        .toList();
  }

  @Test
  void aHotPartitionIsDividedOut() {
    Object[] settings = {
      "settings.store", "disk", "fleet.partitions", 60, "settings.streams", 6, "settings.regroup", 2
    };
    try (Story story = Story.withoutEvents(1, settings)) {
      for (int step = 0; story.config().partitions().size() > 1; step++) {
        assertTrue(step < 2000, () -> "still " + sizes(story));
        IntStream.range(0, 20).forEach(unused -> story.client.send("unread", Story.USER));
        story.run(Duration.ofMillis(10));
      }
      story.run(ofSeconds(60));
      assertTrue(sizes(story).size() <= 8, () -> "the rest has not merged again: " + sizes(story));
    }
  }

  /** A stream that has just moved has only the new load to show, and the others also the old. */
  @Test
  void aLoadThatRisesEverywhereDividesNothing() {
    Object[] settings = {
      "settings.store", "disk", "fleet.partitions", 60, "settings.streams", 6, "settings.regroup", 2
    };
    try (Story story = Story.withoutEvents(1, settings)) {
      story.run(ofSeconds(10));
      List<Integer> before = sizes(story);
      story.stop(0, Machine::kill);
      story.start(0);
      for (int call = 0; call < 72_000; call++) {
        story.client.send("unread", "u" + call % 600);
        if (call % 120 == 0) {
          story.run(Duration.ofMillis(10));
          assertEquals(before, sizes(story));
        }
      }
    }
  }

  @Test
  void nothingIsGatheredWhileANodeWithTheMemoryStoreIsDown() {
    try (Story story = story(60, 0, "fleet.nodes", 4, "settings.store", "memory")) {
      for (int node : NODES) {
        story.wipe(node);
        story.cluster.withDiskStore.add(node);
        story.start(node);
        story.run(ofSeconds(5));
        awaitAllWhole(story);
      }
      appendToAll(story, 1);
      story.stop(3, Machine::kill);

      story.run(ofSeconds(20));

      assertEquals(60, sizes(story).size());
      story.start(3);
      awaitAllWhole(story);
      appendToAll(story, 2);
    }
  }

  @Test
  void aLeaderWithoutAMajorityEndsNoLog() {
    try (Story story = story(3000, 0)) {
      story.awaitEvent(Seen.sent(ReportMessage.End.class));
      // The regroupings that were asked for are decided by then, and the next are not due.
      story.run(Duration.ofMillis(150));
      long ends = story.count(Seen.sent(ReportMessage.End.class));
      List<Machine> followers =
          story.managers().stream()
              .filter(each -> story.count(Seen.sent(ReportMessage.End.class).on(each)) == 0)
              .toList();
      assertEquals(2, followers.size());
      followers.forEach(Machine::pause);

      story.run(ofSeconds(3));

      assertEquals(ends, story.count(Seen.sent(ReportMessage.End.class)));
      appendToAll(story, 1);
      followers.forEach(Machine::resume);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aPartitionThatIsDamagedOnEveryMemberIsDividedOut(int regroup) {
    try (Story story =
        DamagedRowsTest.storyWithColdRows(
            "fleet.partitions",
            60,
            "settings.streams",
            3,
            "settings.regroup",
            regroup,
            "fleet.nodes",
            3)) {
      NODES.forEach(node -> DamagedRowsTest.spoil(story, node, "u7", false));

      story.run(ofSeconds(200));

      assertEquals(1, story.config("u7").partitions().size());
      story.wipe(0);
      story.start(0);
      story.run(ofSeconds(30));
      assertEquals(60, story.configs().filter(config -> config.isComplete(0)).count());
    }
  }
}
