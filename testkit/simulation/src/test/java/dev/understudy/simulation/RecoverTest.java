package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.logged;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.ServiceException;
import dev.understudy.client.Outcome;
import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Monitor;
import dev.understudy.env.Environment.Level;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.RecoverAll;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.protocol.operations.OperatorMessage.RecoveryOfAll;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.simulation.trace.Step;
import dev.understudy.state.runs.StoreFiles;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery loses what its dry run said, and what it gave up never comes back. */
class RecoverTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itIsRefusedIfTheNamedCopyDoesNotAnswerAgain(long seed) {
    try (Story story = new Story(seed)) {
      List<Integer> members = List.of(story.primary(), story.backups().get(1));
      int source = leaveBehind(story);
      members.forEach(story::wipe);
      members.forEach(story::start);
      story.start(source);
      StoryOperator operator = new StoryOperator(story);
      Recover accept = dryRun(story, operator, source);

      story.node(source).pause();
      assertTrue(operator.ask(accept, Refused.class).reason().contains("has changed"));
      story.node(source).resume();
      assertTrue(operator.ask(dryRun(story, operator, source), Recovery.class).done());
      assertEquals(List.of("kept"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aStandInWithTheLongerHistoryThatWasGivenUpDoesNotUndoIt(long seed) {
    try (Story story = Story.withSmallLog(seed, "memory", "2KB", "settings.log_bytes", "8KB")) {
      List<Integer> members = List.of(story.primary(), story.backups().get(1));
      int source = leaveBehind(story);
      members.forEach(member -> story.stop(member, Machine::powerLoss));
      story.start(source);
      StoryOperator operator = new StoryOperator(story);
      Recover accept = dryRun(story, operator, source);

      // The source crashes before the entry that opens its term is on its disk.
      story.node(source).drive().stall(true);
      Drive.Snapshot unsynced = story.node(source).drive().snapshot();
      assertTrue(operator.ask(accept, Recovery.class).done());
      story.stop(source, machine -> machine.rollback(unsynced));
      story.node(source).drive().stall(false);
      story.start(members.get(0));
      story.start(source);
      assertEquals(List.of("kept"), story.client.bodies());
    }
  }

  /** The ballast keeps the stand-in copying, so that nothing takes the place of its old state. */
  @ParameterizedTest
  @CsvSource({"memory, 2", "disk, 2", "memory, 3", "disk, 3"})
  void aCrashBringsNoGivenUpStateBackOverAStandInsLog(String store, int level) {
    try (Story story = new Story(Story.smallLog(store, "2KB", "fleet.ballast", "20GB"), 1, level)) {
      List<Integer> members = List.of(story.primary(), story.backups().get(1));
      int source = leaveBehind(story);
      members.forEach(member -> story.stop(member, Machine::powerLoss));
      story.start(source);
      StoryOperator operator = new StoryOperator(story);
      assertTrue(operator.ask(dryRun(story, operator, source), Recovery.class).done());
      story.client.append("alone");

      int standIn = members.get(0);
      story.node(standIn).drive().freezeName(StoreFiles.LIST);
      story.start(standIn);
      story.world.after(ofSeconds(5), story.node(standIn).drive()::heal);
      story.await(() -> !story.config().filling().isEmpty());
      story.client.append("on the stand-in");
      story.stop(source, Machine::powerLoss);
      story.stop(standIn, Machine::powerLoss);
      story.start(standIn);
      StoryClient.Pending read = story.client.send("list", Story.USER, 1000);
      story.run(ofSeconds(60));
      story.start(source);
      assertEquals(3, ((List<?>) read.result()).size());
      assertEquals(List.of("kept", "alone", "on the stand-in"), story.client.bodies());
    }
  }

  /** The node was told to delete its copy, and was then named a stand-in that nobody aligned. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aCrashBringsNoDeletedStateBackOverAnEmptyStart(long seed) {
    try (Story story =
        Story.withSmallLog(seed, "disk", "2KB", "fleet.nodes", 4, "settings.copy_delay", "1s")) {
      IntStream.range(0, 200).forEach(i -> story.client.append("lost".repeat(50)));
      story.run(ofSeconds(2));
      int source = story.backups().get(0);
      story.stop(source, Machine::powerLoss);
      story.await(() -> !story.config().nodes().contains(source));
      int last = story.primary();
      story.node(source).drive().freezeName(StoreFiles.LIST);
      story.start(source);
      story.run(ofSeconds(1));
      story.world.cut(List.of(story.node(source)), List.of(story.node(last)));
      story.backups().forEach(backup -> story.stop(backup, Machine::powerLoss));
      story.await(() -> story.config().nodes().contains(source));
      story.stop(last, Machine::powerLoss);
      StoryOperator operator = new StoryOperator(story);
      assertTrue(operator.ask(dryRun(story, operator, NodeIds.NONE), Recovery.class).done());
      story.world.after(ofSeconds(9), story.node(source).drive()::heal);
      story.client.append("anew");

      story.stop(source, Machine::powerLoss);
      story.start(source);
      assertEquals(List.of("anew"), story.client.bodies());
    }
  }

  /** Another partition's writes find the store damaged, just after the source has been asked. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aSourceThatIsFoundDamagedAtTheLastMomentDoesNotStartEmpty(long seed) {
    try (Story story = Story.withSmallLog(seed, "disk", "2KB")) {
      int partition = story.config().partition();
      Drive drive = story.node(story.backups().get(0)).drive();
      while (drive.list().keySet().stream().filter(StoreFiles::isOfRuns).count() < 3) {
        story.client.append("x".repeat(500));
        story.run(ofSeconds(1));
      }
      int appended = story.client.bodies().size();
      List<Integer> members = List.of(story.primary(), story.backups().get(1));
      int source = leaveBehind(story);
      members.forEach(story::wipe);
      members.forEach(story::start);
      story.start(source);
      // The store's first sweep, 10 s after its start, merges what has waited for days.
      story.run(Duration.ofMillis(9100 + 40 * seed));
      StoryOperator operator = new StoryOperator(story);
      Recovery offer = operator.ask(new Recover(partition, 0), Recovery.class);
      assertEquals(source, offer.source());

      story.cluster.nodes.get(source).mayHalt = true;
      story.harms.onHarm(story.node(source), Monitor.Harm.DAMAGED);
      story.jumpClocks(List.of(story.node(source)), Duration.ofDays(4));
      drive.spoilNextBlockingRead();
      operator.ask(new Recover(partition, offer.version()), Reply.class);
      assertTrue(
          story.count(
                  logged(Level.ALARM, "The state of partition " + partition).on(story.node(source)))
              > 0);
      StoryClient.Pending read = story.client.send("unread", Story.USER);
      story.run(ofSeconds(20));
      try {
        // It stops if the damage is in the request ids. The one more is from `leaveBehind`.
        boolean hasStopped =
            operator.status().warnings().toString().contains("It has the request ids");
        assertTrue(
            read.outcome == null
                || (hasStopped && read.outcome == Outcome.REFUSED)
                || read.result().equals(appended + 1));
      } catch (ServiceException failed) {
        assertTrue(failed.detail().contains(DroppedResults.LOST_ROWS), failed.detail());
      }
    }
  }

  /** Unlike a bad block of the disk store, this costs the whole state. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aSourceWhoseCheckpointIsFoundDamagedAtTheLastMomentDoesNotStartEmpty(long seed) {
    try (Story story = Story.withSmallLog(seed, "memory", "2KB")) {
      IntStream.range(0, 50).forEach(i -> story.client.append("x".repeat(500)));
      story.run(ofSeconds(2));
      List<Integer> members = List.of(story.primary(), story.backups().get(1));
      int source = leaveBehind(story);
      members.forEach(story::wipe);
      members.forEach(story::start);
      Drive drive = story.node(source).drive();
      Map<String, Long> packs = drive.list();
      packs.keySet().removeIf(name -> !name.startsWith("checkpoints"));
      story.cluster.nodes.get(source).mayHalt = true;
      packs.forEach((name, length) -> drive.failSector(name, length - 100));
      story.start(source);
      StoryOperator operator = new StoryOperator(story);
      Recover accept = dryRun(story, operator, source);

      // The load is tried twice a second, so the next try falls between the answer and the order.
      story.run(Duration.ofMillis(250));
      drive.heal();
      packs.keySet().retainAll(drive.list().keySet());
      packs.forEach(
          (name, length) -> {
            drive.flipBit(name, length - 100);
            drive.flipBit(name, length - 99);
          });
      assertTrue(operator.ask(accept, Recovery.class).done());
      assertEquals(
          1, story.count(logged(Level.ALARM, "The state of partition").on(story.node(source))));
      story.assertWaits(ofSeconds(20));
    }
  }

  /** With the source gone, the managers try every node as primary, the given-up ones too. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aStandInCopiesNoStateOfTheHistoryThatWasGivenUp(long seed) {
    try (Story story =
        Story.withSmallLog(seed, "memory", "2KB", "fleet.nodes", 4, "fleet.ballast", "3GB")) {
      List<Integer> members = List.of(story.primary(), story.backups().get(1));
      int source = leaveBehind(story);
      members.forEach(member -> story.stop(member, Machine::powerLoss));
      story.start(source);
      StoryOperator operator = new StoryOperator(story);
      assertTrue(operator.ask(dryRun(story, operator, source), Recovery.class).done());
      story.standIn();
      List<String> anew = IntStream.range(0, 250).mapToObj(i -> "anew " + i).toList();
      anew.stream().map(story.client::sendAppend).toList().forEach(StoryClient.Pending::result);
      story.stop(source, Machine::kill);
      members.forEach(story::start);
      story.await(() -> members.contains(story.primary()));
      // It would otherwise yield before the stand-in next asks for a copy.
      story.world.cutOneWay(List.of(story.node(story.primary())), story.managers());
      story.run(ofSeconds(20));
      story.world.heal();
      story.run(ofSeconds(10));
      story.start(source);
      story.run(ofSeconds(45));
      story.awaitWhole(3);
      story.stop(source, Machine::kill);
      List<String> bodies = story.client.bodies();
      assertEquals("kept", bodies.get(0));
      assertEquals(Set.copyOf(anew), Set.copyOf(bodies.subList(1, bodies.size())));
    }
  }

  @Test
  void itNamesNoEntryThatAPowerLossCouldTake() {
    try (Story story = new Story(1, "settings.disk_stall", "60s")) {
      story.client.append("kept");
      List<Integer> members = List.of(story.primary(), story.backups().get(1));
      story.run(ofSeconds(1));
      story.node(story.backups().get(0)).drive().stall(true);
      story.client.append("unsynced there");
      story.run(ofSeconds(1));
      members.forEach(story::wipe);
      members.forEach(story::start);
      story.run(ofSeconds(3));
      assertEquals(2, new StoryOperator(story).ask(new Recover(0, 0), Recovery.class).lastIndex());
    }
  }

  @Test
  void aStandInAfterAnEmptyStartNeedsNoCopy() {
    try (Story story =
        Story.withSmallLog(
            1,
            "memory",
            "2KB",
            "settings.log_bytes",
            "8KB",
            "fleet.ballast",
            "20GB",
            "fleet.nodes",
            4)) {
      IntStream.range(0, 200).forEach(i -> story.client.append("lost".repeat(50)));
      List<Integer> members = story.config().nodes();
      members.forEach(member -> story.stop(member, Machine::powerLoss));
      StoryOperator operator = new StoryOperator(story);
      assertTrue(operator.ask(dryRun(story, operator, NodeIds.NONE), Recovery.class).done());
      int source = story.primary();
      members.forEach(story::start);
      story.client.append("anew");
      story.stop(source, Machine::powerLoss);
      assertEquals(List.of("anew"), story.client.bodies());
    }
  }

  /** The members only freeze, so the partition goes on in the same term and with the same floor. */
  @Test
  void aPartitionThatHasServedSinceTheDryRunIsLeftAlone() {
    try (Story story = new Story(1, "fleet.nodes", 4)) {
      story.client.append("before");
      List<Machine> members = story.config().nodes().stream().map(story::node).toList();
      members.forEach(Machine::pause);
      StoryOperator operator = new StoryOperator(story);
      Recover accept = dryRun(story, operator, NodeIds.NONE);
      members.forEach(Machine::resume);
      story.client.append("since");
      story.run(ofSeconds(2));
      members.forEach(Machine::pause);
      story.run(ofSeconds(10));

      assertTrue(operator.ask(accept, Refused.class).reason().contains("has changed"));
      members.forEach(Machine::resume);
      assertEquals(List.of("before", "since"), story.client.bodies());
    }
  }

  @Test
  void itWaitsForANodeThatIsSlowToAnswer() {
    try (Story story = new Story(1)) {
      int source = blackOutAndStartOne(story);
      story.node(source).pause();
      story.world.after(Duration.ofMillis(900), story.node(source)::resume);
      assertEquals(
          source, new StoryOperator(story).ask(new Recover(0, 0), Recovery.class).source());
    }
  }

  @Test
  void itIsRefusedWhileANodeThatIsUpDoesNotAnswer() {
    try (Story story = new Story(1)) {
      int source = blackOutAndStartOne(story);
      // Its reports go on for a while, and no question reaches it.
      story.world.cutOneWay(story.managers(), List.of(story.node(source)));
      String reason = new StoryOperator(story).ask(new Recover(0, 0), Refused.class).reason();
      assertTrue(reason.contains("node:" + source + ", which is up"), reason);
    }
  }

  @Test
  void itDoesNotSayToEraseDisksThatOtherPartitionsWaitFor() {
    try (Story story = new Story(1, "fleet.partitions", 2)) {
      blackOutAndStartOne(story);
      StoryOperator operator = new StoryOperator(story);

      String forOne = operator.ask(new Recover(0, 0), Recovery.class).toErase();
      assertFalse(forOne.contains("Erase the missing disks"), forOne);
      assertTrue(forOne.contains("KEEP the disks and images of node:1, node:2"), forOne);
      String forAll = operator.ask(new RecoverAll(0), RecoveryOfAll.class).toErase();
      assertTrue(forAll.contains("Erase the missing disks of node:1, node:2"), forAll);
    }
  }

  private static int blackOutAndStartOne(Story story) {
    story.client.append("kept");
    List.of(0, 1, 2).forEach(node -> story.stop(node, Machine::powerLoss));
    story.start(0);
    story.run(ofSeconds(10));
    return 0;
  }

  @Test
  void aVersionThatNoDryRunGaveRecoversNothing() {
    try (Story story = new Story(1)) {
      new StoryOperator(story).ask(new Recover(0, -4), Refused.class);
    }
  }

  /** Stops a backup after one write, and makes enough others for checkpoints. */
  private static int leaveBehind(Story story) {
    int backup = story.backups().get(0);
    story.client.append("kept");
    story.stop(backup, Machine::powerLoss);
    IntStream.range(0, 200).forEach(i -> story.client.append("lost".repeat(50)));
    story.run(ofSeconds(2));
    return backup;
  }

  private static Recover dryRun(Story story, StoryOperator operator, int source) {
    story.run(ofSeconds(10));
    Recovery offer = operator.ask(new Recover(0, 0), Recovery.class);
    assertEquals(source, offer.source());
    return new Recover(0, offer.version());
  }

  /** Has every member die after the partition has become whole without a node that is away. */
  private static void loseAllMembersWhileAway(Story story, int away) {
    story.await(() -> !story.config().nodes().contains(away));
    story.config().members().forEach(member -> story.stop(member.node(), Machine::powerLoss));
    story.run(Duration.ofSeconds(5));
  }

  @Test
  void aNodeThatReturnsWithTheLastCopyKeepsItForRecover() {
    try (Story story = new Story(1, "fleet.nodes", 5, "settings.copy_delay", "1s")) {
      story.client.append("kept");
      int away = story.backups().get(0);
      story.run(Duration.ofSeconds(1));
      story.stop(away, Machine::kill);
      loseAllMembersWhileAway(story, away);
      story.start(away);
      recoverFrom(story, away);
      assertEquals(List.of("kept"), story.client.bodies());
    }
  }

  private static void recoverFrom(Story story, int away) {
    story.run(Duration.ofSeconds(5));
    assertEquals(0, story.count(Seen.event(Step.CopyDeleted.class)));

    StoryOperator operator = new StoryOperator(story);
    assertTrue(operator.ask(dryRun(story, operator, away), Recovery.class).done());
  }

  private static void assertRecoversFrom(Story story, int away) {
    recoverFrom(story, away);
    // A single machine goes on only once a write has waited.
    story.client.append("recovered");
    assertEquals(List.of("kept", "recovered"), story.client.bodies());
  }

  @Test
  void aNodeThatWasOnlyPausedKeepsTheLastCopyToo() {
    try (Story story = new Story(1, "fleet.nodes", 4, "settings.copy_delay", "1s")) {
      story.client.append("kept");
      int away = story.backups().get(0);
      story.node(away).pause();
      loseAllMembersWhileAway(story, away);
      story.node(away).resume();
      assertRecoversFrom(story, away);
    }
  }

  /** The managers have not yet missed the members. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatReturnsJustAsTheMembersDieKeepsTheLastCopy(boolean restarts) {
    try (Story story = new Story(1, "fleet.nodes", 4, "settings.copy_delay", "1s")) {
      story.client.append("kept");
      int away = story.backups().get(0);
      story.run(Duration.ofSeconds(1));
      story.node(away).pause();
      story.await(() -> !story.config().nodes().contains(away));
      story.config().members().forEach(member -> story.stop(member.node(), Machine::powerLoss));
      if (restarts) {
        story.stop(away, Machine::kill);
        story.start(away);
      } else {
        story.node(away).resume();
      }
      assertRecoversFrom(story, away);
    }
  }

  @Test
  void aNodeThatIsPausedAgainDoesNotActOnTheLeaveThatWaitedForIt() {
    try (Story story = new Story(1, "fleet.nodes", 4, "settings.copy_delay", "1s")) {
      story.client.append("kept");
      int away = story.backups().get(0);
      story.node(away).pause();
      story.await(() -> !story.config().nodes().contains(away));
      story.node(away).resume();
      story.run(Duration.ofMillis(300));
      story.node(away).pause();
      story.run(Duration.ofSeconds(2));
      loseAllMembersWhileAway(story, away);
      story.node(away).resume();
      assertRecoversFrom(story, away);
    }
  }

  @Test
  void aReplacedNodeDeletesItsCopyWhileTheMembersLive() {
    try (Story story = new Story(1, "fleet.nodes", 4, "settings.copy_delay", "1s")) {
      story.client.append("kept");
      int away = story.backups().get(0);
      story.node(away).pause();
      story.await(() -> !story.config().nodes().contains(away));
      story.node(away).resume();
      story.awaitEvent(Seen.event(Step.CopyDeleted.class).on(story.node(away)).in(0));
      assertEquals(List.of("kept"), story.client.bodies());
    }
  }
}
