package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.became;
import static dev.understudy.simulation.Seen.copyReceived;
import static dev.understudy.simulation.Seen.sent;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Proposal;
import dev.understudy.protocol.operations.OperatorMessage.AskPartition;
import dev.understudy.protocol.operations.OperatorMessage.PartitionStatus;
import dev.understudy.protocol.report.ReportMessage.Propose;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A member whose log starts at a base, and the formers that hold what lies before it. The ballast
 * keeps it copying.
 */
class StandInTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void nothingIsWrittenOrReadUntilTheManagersHaveMadeItAMember(long seed) {
    try (Story story = withTwoReplicas(seed)) {
      int last = story.primary();
      StoryClient.Probe probe = story.client.probe(last);
      story.client.append("on both members");
      story.stop(story.backups().get(0), Machine::kill);
      story.await(() -> !story.config().learners().isEmpty());
      StoryClient.Pending write = story.client.sendAppend("beside the stand-in");
      story.run(ofMillis(7900));
      story.world.cutOneWay(List.of(story.node(last)), story.managers());
      story.awaitEvent(
          sent(Propose.class, asked -> asked.proposal().kind() == Proposal.Kind.MEMBERS)
              .on(story.node(last)));
      probe.read();
      story.run(ofSeconds(2));
      assertNull(write.outcome);
      assertFalse(probe.answers.contains(Status.OK));
      story.world.heal();
      assertEquals(2L, write.result());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void oneThatIsRolledBackToBeforeItsLogLetsNoFormerServe(long seed) {
    try (Story story = withTwoReplicas(seed)) {
      int last = story.primary();
      int former = story.backups().get(0);
      int standIn = everyNodeBut(story, List.of(last, former)).get(0);
      story.client.append("on both members");
      story.stop(former, Machine::kill);
      story.await(() -> !story.config().learners().isEmpty());
      Drive.Snapshot image = story.image(standIn);
      story.world.cutOneWay(List.of(story.node(standIn)), story.managers());
      story.client.append("on the stand-in");
      story.stop(last, Machine::powerLoss);
      story.rollBack(standIn, image);
      story.world.heal();
      story.start(standIn);
      story.start(former);
      story.assertWaits(ofSeconds(20));
      story.start(last);
      assertEquals(List.of("on both members", "on the stand-in"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void oneThatFindsItsLogDamagedIsNotTakenForComplete(long seed) {
    try (Story story = new Story(seed, "fleet.nodes", 5, "fleet.ballast", "20GB")) {
      story.client.append("on three disks");
      int last = story.primary();
      List<Integer> formers = story.backups();
      formers.forEach(former -> story.stop(former, Machine::kill));
      story.client.append("on two disks");
      story.client.append("after it");
      int standIn = story.standIn();
      story.run(ofSeconds(1));
      story.damage(standIn, "on two disks");
      story.stop(last, Machine::kill);
      story.run(ofSeconds(2));
      formers.forEach(story::start);
      story.await(() -> formers.contains(story.primary()));
      Runnable heal = story.world.cut(List.of(story.node(standIn)), story.managers());
      story.assertWaits(ofSeconds(5));
      heal.run();
      story.start(last);
      assertEquals(List.of("on three disks", "on two disks", "after it"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aFormerThatWasRolledBackBelowTheBaseNeverServes(long seed) {
    try (Story story = withTwoReplicas(seed)) {
      int last = story.primary();
      int former = story.backups().get(0);
      story.client.append("in the image");
      story.run(ofSeconds(2));
      Drive.Snapshot image = story.image(former);
      Runnable heal = story.world.cut(List.of(story.node(former)), story.managers());
      story.client.append("below the base");
      story.rollBack(former, image);
      heal.run();
      story.client.append("on the stand-in");
      story.stop(last, Machine::kill);
      story.start(former);
      story.await(() -> story.primary() == former);
      story.assertWaits(ofSeconds(5));
      story.start(last);
      assertEquals(
          List.of("in the image", "below the base", "on the stand-in"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itAndAFormerGoOnWithoutTheLastFullMember(long seed) {
    try (Story story = new Story(seed, "fleet.nodes", 6, "fleet.ballast", "20GB")) {
      story.client.append("on three disks");
      int last = story.primary();
      List<Integer> formers = story.backups();
      formers.forEach(former -> story.stop(former, Machine::powerLoss));
      story.client.append("on the stand-in");
      List<Integer> others = everyNodeBut(story, List.of(last));
      others.stream()
          .filter(node -> !formers.contains(node))
          .forEach(node -> story.stop(node, Machine::kill));
      story.run(ofSeconds(1));
      story.stop(last, Machine::powerLoss);
      story.run(ofSeconds(5));
      others.forEach(story::start);
      assertEquals(List.of("on three disks", "on the stand-in"), story.client.bodies());
      story.client.append("without the last member");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void oneThatHasItsCopyNeedsNoFormer(long seed) {
    try (Story story =
        new Story(seed, "fleet.replicas", 2, "fleet.ballast", "1800MB", "fleet.disk_mb_s", 210)) {
      int last = story.primary();
      story.client.append("in the copy");
      story.stop(story.backups().get(0), Machine::powerLoss);
      story.client.append("in the log");
      int standIn = story.standIn();
      story.world.cut(List.of(story.node(last)), story.managers());
      story.awaitEvent(copyReceived());
      story.stop(last, Machine::powerLoss);
      assertEquals(List.of("in the copy", "in the log"), story.client.bodies());
      assertEquals(standIn, story.primary());
    }
  }

  /** The larger copy takes 7 s. */
  @ParameterizedTest
  @ValueSource(strings = {"100MB", "1400MB"})
  void aWriteWaitsForItsCopyAndThenSurvivesOnItAlone(String size) {
    try (Story story = new Story(1, "fleet.replicas", 2, "fleet.ballast", size)) {
      assertAWriteSurvivesOnTheNewMember(story);
    }
  }

  @Test
  void aWriteWaitsForAMemberThatRestartsAndThenSurvivesOnItAlone() {
    try (Story story = withTwoReplicas(1)) {
      int member = story.backups().get(0);
      story.stop(member, Machine::kill);
      StoryClient.Pending write = story.client.sendAppend("in the restart");
      story.run(ofSeconds(6));
      assertNull(write.outcome);
      story.start(member);
      write.result();
      story.wipe(story.primary());
      assertEquals(List.of("in the restart"), story.client.bodies());
    }
  }

  @Test
  void aWriteThatComesLongAfterTheFailureDoesNotWaitAnew() {
    try (Story story = withTwoReplicas(1)) {
      story.stop(story.backups().get(0), Machine::kill);
      story.run(ofSeconds(14));
      StoryClient.Pending write = story.client.sendAppend("late");
      story.run(ofSeconds(1));
      assertNotNull(write.outcome);
    }
  }

  @Test
  void itGetsACopyFromASuccessorThatMissedTheLastCommit() {
    try (Story story =
        new Story(1, "fleet.replicas", 2, "fleet.ballast", "100MB", "settings.min_copies", 2)) {
      int successor = story.backups().get(0);
      story.client.append("committed unbeknown to it");
      story.stop(successor, Machine::kill);
      story.await(() -> !story.config().learners().isEmpty());
      story.run(ofMillis(50));
      story.stop(story.primary(), Machine::kill);
      story.start(successor);
      assertEquals(2L, story.client.append("after"));
    }
  }

  @Test
  void withTwoCopiesRequiredAWriteWaitsHoweverLongThatTakes() {
    try (Story story =
        new Story(1, "fleet.replicas", 2, "fleet.ballast", "4GB", "settings.min_copies", 2)) {
      assertAWriteSurvivesOnTheNewMember(story);
    }
  }

  @Test
  void byDefaultAWriteBesideALongCopySurvivesIfAnOlderCopyReturns() {
    try (Story story = withTwoReplicas(1)) {
      int former = writeBesideALongCopy(story);
      story.wipe(story.primary());
      story.start(former);
      assertEquals(List.of("in the copy", "in the log"), story.client.bodies());
    }
  }

  /** No replication survives the loss of every disk that held the first write. */
  @Test
  void andIfNoneIsLeftRecoverNamesTheLoss() {
    try (Story story = withTwoReplicas(1)) {
      int former = writeBesideALongCopy(story);
      int primary = story.primary();
      story.node(former).wipe();
      story.wipe(primary);
      List.of(former, primary).forEach(story::start);
      String loss = new StoryOperator(story).recover().loss();
      assertTrue(loss.contains("it would start EMPTY, losing every write"), loss);
    }
  }

  /** Gives the member that has stopped. */
  private static int writeBesideALongCopy(Story story) {
    story.client.append("in the copy");
    int former = story.backups().get(0);
    story.stop(former, Machine::powerLoss);
    story.client.append("in the log");
    assertEquals(1, story.config().completeMembers());
    assertEquals(2, story.config().members().size());
    return former;
  }

  private static void assertAWriteSurvivesOnTheNewMember(Story story) {
    story.client.append("in the copy");
    story.wipe(story.backups().get(0));
    StoryClient.Pending write = story.client.sendAppend("after it");
    story.world.await(() -> write.outcome != null, ofSeconds(1000));

    story.wipe(story.primary());
    story.cluster.nodes.stream().filter(host -> !host.isRunning()).forEach(Host::release);

    StoryClient.Pending next = story.client.sendAppend("on the survivor");
    story.world.await(() -> next.outcome != null, ofSeconds(1000));
    assertEquals(List.of("in the copy", "after it", "on the survivor"), story.client.bodies());
  }

  @Test
  void aPartitionThatGoesOnBesideOneIsAloneAndSaysSo() {
    try (Story story = withTwoReplicas(1)) {
      story.client.append("on both members");
      story.stop(story.backups().get(0), Machine::kill);
      StoryClient.Pending write = story.client.sendAppend("on one copy");
      story.run(ofMillis(7900));
      assertNull(write.outcome);

      assertEquals(2L, write.result());
      StoryOperator operator = new StoryOperator(story);
      assertEquals(1, operator.status().alone());
      PartitionStatus status = operator.ask(new AskPartition(0), PartitionStatus.class);
      assertEquals(List.of(), status.backups());
      assertEquals(story.standIn(), status.standIn());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theOnlyWholeCopyIsNotDeposedForItsCutsAgainAndAgain(long seed) {
    try (Story story =
        new Story(seed, "fleet.replicas", 2, "fleet.nodes", 8, "fleet.ballast", "20GB")) {
      story.client.append("before");
      story.stop(story.backups().get(0), Machine::kill);
      story.standIn();
      int whole = story.primary();
      long terms = story.count(became(Activity.FENCING));
      story.world.cut(
          List.of(story.node(whole)),
          everyNodeBut(story, List.of(whole)).stream().map(story::node).toList());
      assertEquals(2L, story.client.append("alone"));
      terms = story.count(became(Activity.FENCING)) - terms;
      assertTrue(terms <= 4, terms + " terms");
    }
  }

  @Test
  void aPartitionThatWaitsForOneSaysSo() {
    try (Story story =
        new Story(1, "fleet.replicas", 2, "fleet.ballast", "20GB", "settings.min_copies", 2)) {
      story.stop(story.backups().get(0), Machine::kill);
      story.run(ofSeconds(2));
      var status = new StoryOperator(story).status();
      assertEquals(0, status.serving());
      assertEquals(1, status.underReplicated());
      assertTrue(status.warnings().toString().contains("1 partitions take no writes"));
    }
  }

  @Test
  void aFormerDoesNotRejoinBesideAnotherLoopOfItsMachine() {
    try (Story story = new Story(1, "fleet.loops", 2)) {
      List<Integer> backups = story.backups();
      int former = backups.get(0);
      story.cluster.machine(former).pause();
      story.cluster.node(backups.get(1)).hold(Machine::kill);
      story.client.append("a");
      int sibling = NodeIds.of(NodeIds.machine(former), 1 - NodeIds.loop(former));
      story.await(() -> story.config().isComplete(sibling));

      story.cluster.machine(former).resume();
      story.run(ofSeconds(5));
      assertEquals(List.of(sibling), story.backups());

      story.cluster.node(backups.get(1)).release();
      story.await(() -> story.config().isComplete(backups.get(1)));
    }
  }

  /** It would owe no grace of its own, so a successor could take over through it too soon. */
  @Test
  void itIsNotProposedWhileADeposedPrimaryHoldsALease() {
    try (Story story = withLongLeases(3)) {
      Machine successor = story.node(story.backups().get(0));
      Seen proposed =
          sent(Propose.class, asked -> asked.proposal().kind() == Proposal.Kind.MEMBERS)
              .on(successor);
      long before = story.count(proposed);
      story.node(story.primary()).isolate();
      story.run(ofMillis(1400));
      assertEquals(successor, story.node(story.primary()));
      assertEquals(before, story.count(proposed));
      story.client.append("after the lease");
    }
  }

  @Test
  void withoutOneNothingIsReadWhileADeposedPrimaryHoldsALease() {
    try (Story story = withLongLeases(2)) {
      story.client.append("before");
      story.run(ofSeconds(1));
      int successor = story.backups().get(0);
      StoryClient.Probe probe = story.client.probe(successor);
      story.node(story.primary()).isolate();
      story.awaitEvent(became(Activity.LEADING).on(story.node(successor)));
      probe.read();
      story.run(ofMillis(300));
      assertFalse(probe.answers.contains(Status.OK));
      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  private static Story withLongLeases(int nodes) {
    return new Story(
        1,
        "fleet.replicas",
        2,
        "fleet.racks",
        2,
        "fleet.nodes",
        nodes,
        "settings.grace",
        "1700ms",
        "settings.lease",
        "1500ms");
  }

  private static Story withTwoReplicas(long seed) {
    return new Story(seed, "fleet.replicas", 2, "fleet.ballast", "20GB");
  }

  private static List<Integer> everyNodeBut(Story story, List<Integer> spared) {
    return IntStream.range(0, story.nodes().size())
        .boxed()
        .filter(node -> !spared.contains(node))
        .toList();
  }

  @ParameterizedTest
  @CsvSource({"3, memory", "4, disk"})
  void aFormerThatHasMissedMuchStandsInWithoutIt(int nodes, String store) {
    try (Story story = new Story(1, "fleet.nodes", nodes, "settings.store", store)) {
      int former = returnBehindASlowLink(story, 200);
      assertEquals(202L, story.client.append("after"));
      assertEquals(List.of(former), story.config().filling());
    }
  }

  @Test
  void oneThatCatchesUpInTimeNeedsNoCopy() {
    try (Story story = new Story(1)) {
      returnBehindASlowLink(story, 20);
      assertEquals(22L, story.client.append("after"));
      assertEquals(List.of(), story.config().filling());
    }
  }

  /**
   * Each missed write takes its link 0.2 s. It returns the node, which is the last beside the
   * primary.
   */
  private static int returnBehindASlowLink(Story story, int missedWrites) {
    story.client.append("before");
    int former = story.backups().get(0);
    story.stop(former, Machine::kill);
    for (int write = 0; write < missedWrites; write++) {
      story.client.append("x".repeat(100_000));
    }
    story.node(former).limitNetwork(8);
    story.start(former);
    story.await(() -> !story.config().learners().isEmpty());
    story.stop(story.backups().get(0), Machine::kill);
    return former;
  }
}
