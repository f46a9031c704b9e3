package dev.understudy.simulation;

import static dev.understudy.simulation.RebuildTest.wipeManagers;
import static dev.understudy.simulation.Seen.decided;
import static dev.understudy.simulation.Seen.logged;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment.Level;
import dev.understudy.inbox.StoredInbox;
import dev.understudy.marks.ExpectedToFail;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.RemoveNode;
import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.Services;
import dev.understudy.simulation.RebuildTest.Command;
import dev.understudy.simulation.check.ExpectedAvailability;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rebuild of the managers forgets nothing that a node or a manager still knows. */
class RebuildMemoryTest {
  @ParameterizedTest
  @CsvSource({"0, 1", "0, 3", "3, 1", "3, 3"})
  void onlyTheNodesWithAnotherSettingAreRefused(int wipedManagers, int wrongNodes) {
    try (Story story = new Story(1)) {
      story.client.append("before");
      IntStream.range(0, 3).forEach(node -> story.stop(node, Machine::powerLoss));
      for (int node = 0; node < wrongNodes; node++) {
        story.cluster.nodes.get(node).mayHalt = true;
        story.cluster.ownServices.put(node, Services.bind(StoredInbox.class, Map.of("keep", "1")));
      }
      rebuild(story, wipedManagers, List.of(0, 1, 2));
      story.run(ofSeconds(3));

      List<Integer> admitted = new StoryOperator(story).subjectsOf(Event.Kind.NODE_RESTARTED);
      assertEquals(
          IntStream.range(wrongNodes, 3).boxed().toList(), admitted.stream().sorted().toList());
      story.cluster.ownServices.clear();
      if (wipedManagers == 3) {
        new StoryOperator(story).recover();
      }
      story.client.append("after");
      assertEquals(List.of("before", "after"), story.client.bodies());
    }
  }

  /** With two managers wiped, the one that is left has not rebooted. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void oldImagesOfTheNodesAreNotBelieved(int wipedManagers) {
    try (Story story = new Story(1)) {
      story.client.append("before");
      story.run(ofSeconds(4));
      List<Drive.Snapshot> images = IntStream.range(0, 3).mapToObj(story::image).toList();
      story.client.append("after the images");
      story.run(ofSeconds(4));
      IntStream.range(0, 3).forEach(node -> story.rollBack(node, images.get(node)));
      rebuild(story, wipedManagers, List.of(0, 1, 2));

      story.assertWaits(ofSeconds(10));
      assertTrue(story.count(logged(Level.ALARM, "less than it synced")) > 0);
    }
  }

  /** Rebuilt managers have no marks until the nodes register. */
  @Test
  void imagesThatNoMarkGivesAwayNeverServeBelowTheFloor() {
    try (Story story = new Story(1)) {
      List<Drive.Snapshot> images = IntStream.range(0, 3).mapToObj(story::image).toList();
      story.client.append("below the floor");
      int restarted = story.primary();
      story.stop(restarted, Machine::kill);
      story.start(restarted);
      story.run(ofSeconds(10));

      wipeManagers(story, 2);
      story.run(ofSeconds(8));
      new Command(story, story.cluster.managerAddresses.subList(2, 3)).order();
      story.awaitEvent(decided(Event.Kind.LAID_OUT));
      for (int node = 0; node < 3; node++) {
        story.rollBack(node, images.get(node));
        story.start(node);
      }
      story.assertWaits(ofSeconds(30));
    }
  }

  @Test
  void oneSlowCommitDoesNotPutTheMarksOff() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      story.run(ofSeconds(4));
      story.managers().forEach(manager -> manager.drive().slow(ofMillis(400)));
      story.client.append("to be marked");
      story.run(ofSeconds(2));
      story.managers().forEach(manager -> manager.drive().slow(Duration.ZERO));
      List<Drive.Snapshot> images = IntStream.range(0, 3).mapToObj(story::image).toList();
      story.client.append("after the images");
      story.run(ofSeconds(3));

      IntStream.range(0, 3).forEach(node -> story.rollBack(node, images.get(node)));
      rebuild(story, 0, List.of(0, 1, 2));

      story.assertWaits(ofSeconds(10));
    }
  }

  /** The manager that is given the order has been down since before the images were taken. */
  @Test
  void whatAnotherManagerKnowsCountsToo() {
    try (Story story = new Story(1, "fleet.managers", 5)) {
      story.client.append("before");
      Host stale = story.cluster.managers.get(3);
      stale.hold(Machine::kill);
      story.run(ofSeconds(3));
      List<Drive.Snapshot> images = IntStream.range(0, 3).mapToObj(story::image).toList();
      story.client.append("after the images");
      story.run(ofSeconds(4));
      IntStream.range(0, 3).forEach(node -> story.rollBack(node, images.get(node)));
      wipeManagers(story, 3);
      story.run(ofSeconds(3));
      stale.release();
      IntStream.range(0, 3).forEach(story::start);
      new Command(story, List.of(stale.loops.get(0).address())).run(true);

      story.assertWaits(ofSeconds(10));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aForgottenRecoveryIsTakenUpByAPartitionThatStillWaits(int rebuilds) {
    try (Story story = new Story(1, "fleet.nodes", 6)) {
      List<Integer> late = forgetARecovery(story);
      for (int again = 1; again < rebuilds; again++) {
        rebuild(story, 3, List.of());
        story.run(ofSeconds(3));
      }

      story.start(late.get(0));
      story.run(ofSeconds(3));
      story.assertWaits(ofSeconds(5));
      late.stream().skip(1).forEach(story::start);
      assertEquals(List.of("new history"), story.client.bodies());
      new StoryOperator(story).awaitWhole();
    }
  }

  @Test
  void aForgottenRecoveryIsKeptWithAnAlarmIfAnOperatorHasGoneOnWithoutIt() {
    try (Story story = new Story(1, "fleet.nodes", 6)) {
      List<Integer> late = forgetARecovery(story);
      assertTrue(
          new StoryOperator(story)
              .recover()
              .loss()
              .contains("any node that is down may hold more"));
      story.client.append("since");

      late.forEach(story::start);
      story.run(ofSeconds(10));
      assertEquals(List.of("old history", "since"), story.client.bodies());
      for (int node : late) {
        assertTrue(story.count(logged(Level.ALARM, "they are kept").on(story.node(node))) > 0);
        story.stop(node, Machine::powerLoss);
        story.start(node);
      }

      story.config().nodes().forEach(node -> story.stop(node, Machine::powerLoss));
      new StoryOperator(story).recover();
      assertEquals(List.of("new history"), story.client.bodies());
    }
  }

  @Test
  void aLaterRebuildDoesNotGoBackToIt() {
    try (Story story = new Story(1, "fleet.nodes", 6)) {
      List<Integer> late = forgetARecovery(story);
      new StoryOperator(story).recover();
      story.awaitWhole(3);
      story.client.append("since");
      late.forEach(story::start);
      story.run(ofSeconds(10));

      rebuild(story, 3, List.of());
      new StoryOperator(story).recover();

      assertEquals(List.of("old history", "since"), story.client.bodies());
    }
  }

  @Test
  void twoRebuildsFromDisjointNodesIssueDifferentTerms() {
    try (Story story = new Story(1, "fleet.replicas", 2, "fleet.racks", 2, "fleet.nodes", 2)) {
      story.client.append("common");
      story.leaveTheModel();
      long[] terms = new long[2];
      for (int node = 0; node < 2; node++) {
        story.stop(0, Machine::powerLoss);
        if (node == 0) {
          story.stop(1, Machine::powerLoss);
        }
        wipeManagers(story, 3);
        StoryOperator operator = new StoryOperator(story);
        Command command = new Command(story);
        command.startAndInterrupt();
        story.start(node);
        story.run(ofSeconds(3));
        operator.ask(
            new OperatorMessage.WriteOff(List.of(1 - node), List.of(), false, true),
            OperatorMessage.Progress.class);
        operator.recover();
        terms[node] =
            operator
                .ask(new OperatorMessage.AskPartition(0), OperatorMessage.PartitionStatus.class)
                .version();
      }

      assertTrue(Math.abs(terms[0] - terms[1]) > 1000, Arrays.toString(terms));
    }
  }

  @Test
  void aManagerThatMissedARecoveryDoesNotReviveWhatWasGivenUp() {
    try (Story story = new Story(1, "fleet.nodes", 6)) {
      List<Integer> first = story.config().nodes();
      story.client.append("given up");
      Host away = story.cluster.managers.get(2);
      away.hold(Machine::kill);
      first.forEach(node -> story.stop(node, Machine::powerLoss));
      new StoryOperator(story).recover();
      story.awaitWhole(3);
      story.client.append("new history");
      List<Integer> late = story.config().members().stream().map(Member::node).toList();
      late.forEach(node -> story.stop(node, Machine::powerLoss));
      story.leaveTheModel();

      wipeManagers(story, 2);
      away.release();
      first.forEach(story::start);
      new Command(story).startAndInterrupt();
      new StoryOperator(story)
          .ask(
              new OperatorMessage.WriteOff(late, List.of(), false, true),
              OperatorMessage.Progress.class);

      story.assertWaits(ofSeconds(20));
      late.forEach(story::start);
      assertEquals(List.of("new history"), story.client.bodies());
    }
  }

  @Test
  void norDoesOneThatHasMissedThoseNodesToo() {
    try (Story story = new Story(1, "fleet.nodes", 6)) {
      Host away = story.cluster.managers.get(2);
      List<Integer> first = story.config().nodes();
      recoverOnNewcomers(story, () -> away.hold(Machine::kill));
      away.release();
      rebuild(story, 2, first);

      story.assertWaits(ofSeconds(5));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void norDoesOneBesideAMemberThatRanOnBehindACut(int stoppedBackups) {
    try (Story story = new Story(1, "fleet.nodes", 6)) {
      Host away = story.cluster.managers.get(2);
      List<Integer> stopped = story.backups().subList(0, stoppedBackups);
      List<Machine> cutOff =
          story.config().nodes().stream()
              .filter(node -> !stopped.contains(node))
              .map(story::node)
              .toList();
      recoverOnNewcomers(
          story,
          stopped,
          () -> {
            story.world.cut(cutOff, story.world.machines());
            away.hold(Machine::kill);
          });
      // These go first, or they would tell the member of the recovery once the cut ends.
      story.cluster.managers.subList(0, 2).forEach(manager -> manager.hold(Machine::wipe));
      story.world.heal();
      away.release();
      rebuild(story, 2, stopped);

      StoryClient.Pending read = story.client.send("unread", Story.USER);
      story.run(Story.LIMIT);
      assertNull(read.outcome, () -> "it served " + story.client.bodies());
    }
  }

  @Test
  void aRebuildFromNodesThatMissedARecoveryServesNothingOld() {
    try (Story story = new Story(1, "fleet.nodes", 6)) {
      forgetARecovery(story);

      story.assertWaits(ofSeconds(5));
    }
  }

  @Test
  void oneOfSeveralNodesWithAConflictingCopyStandsIn() {
    assertOneStandsInAmong(3);
  }

  @Test
  @ExpectedToFail(
      value = "a node holds one history of a partition, and this is the last copy of its own",
      with = "it went on alone")
  void aNodeWithAConflictingCopyStandsIn() {
    assertOneStandsInAmong(1);
  }

  /** Whatever lets it stand in must leave this possible. */
  @Test
  void anOperatorCanGoBackToTheLastConflictingCopyAfterThat() {
    try (Story story = new Story(1, "fleet.nodes", 6)) {
      loseTheBackupsBeside(1, story);
      story.run(ofSeconds(10));
      story.stop(story.primary(), Machine::powerLoss);

      new StoryOperator(story).recover();
      assertEquals(List.of("new history"), story.client.bodies());
    }
  }

  /** A rebuild makes a voucher of that learner, and its log is the longer one. */
  @Test
  void aLearnerOfARecoveryThatHasYetToBeginBringsNothingBack() {
    try (Story story =
        Story.withoutLogKeepers(
            1, "fleet.managers", 4, "fleet.replicas", 2, "fleet.racks", 2, "fleet.nodes", 2)) {
      story.client.append("kept");
      int ahead = story.primary();
      int source = story.backups().get(0);
      story.stop(source, Machine::powerLoss);
      story.client.append("given up");
      story.stop(ahead, Machine::powerLoss);
      story.start(source);
      story.run(ofSeconds(10));
      StoryOperator operator = new StoryOperator(story);
      long dryRun = operator.ask(new Recover(0, 0), Recovery.class).version();
      operator.send(new Recover(0, dryRun));
      story.await(() -> story.config().isRecovering());
      story.stop(source, Machine::powerLoss);
      story.start(ahead);
      story.await(() -> story.config().isHolder(ahead));
      story.run(ofMillis(100));

      rebuild(story, 2, List.of(source));

      story.client.append("after");
      assertEquals(List.of("kept", "after"), story.client.bodies());
    }
  }

  private static void assertOneStandsInAmong(int conflicting) {
    try (Story story = new Story(1, "fleet.nodes", 6)) {
      List<Integer> late = loseTheBackupsBeside(conflicting, story);
      assertTrue(!ExpectedAvailability.restsOnOneNode(story.config()), "it went on alone");

      story.run(ofSeconds(10));
      assertTrue(
          late.stream()
              .anyMatch(node -> story.node(node).drive().list().containsKey("given-up-1")));
      assertTrue(
          new StoryOperator(story)
              .status().warnings().stream().anyMatch(each -> each.contains("[0]")));
    }
  }

  private static List<Integer> loseTheBackupsBeside(int conflicting, Story story) {
    List<Integer> late = forgetARecovery(story);
    new StoryOperator(story).recover();
    story.awaitWhole(3);
    late.subList(0, conflicting).forEach(story::start);
    story.run(ofSeconds(5));

    story.backups().forEach(node -> story.stop(node, Machine::kill));
    story.client.append("on two machines");
    return late;
  }

  /** The first format has no schema, so with no manager left the nodes must agree on one. */
  @Test
  void chartersOfTheFirstFormatAreEnoughIfTheNodesWereStartedAlike() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      for (int node = 0; node < 3; node++) {
        story.stop(node, Machine::kill);
        story.cluster.nodes.get(node).mayHalt = true;
        Drive drive = story.node(node).drive();
        byte[] first = inFirstFormat(drive.read("charter"));
        drive.delete("charter");
        drive.write("charter", first);
      }
      story.cluster.managers.forEach(manager -> manager.damaged = true);
      story.cluster.ownServices.put(0, Services.bind(StoredInbox.class, Map.of("keep", "1")));
      wipeManagers(story, 3);
      IntStream.range(0, 3).forEach(story::start);
      Refused refused = assertInstanceOf(Refused.class, new Command(story).end(true));
      assertTrue(refused.reason().contains("different services or settings"), refused.reason());

      story.cluster.ownServices.clear();
      story.stop(0, Machine::kill);
      story.start(0);
      new Command(story).run(true);
      new StoryOperator(story).recover();
      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  /** The same plan, for nodes 0 to 2, with no promised epoch. */
  private static byte[] inFirstFormat(byte[] charter) {
    byte[] plan = new Decoder(Arrays.copyOfRange(charter, 10, charter.length)).getBytes();
    Encoder out = new Encoder(64).putInt(0).putInt(0).putByte(1).putBoolean(true);
    out.putBytes(plan).putVar(1).putSigned(0).putSigned(3).putVar(0);
    out.setInt(4, out.length());
    out.setInt(0, Checksums.of(out.array(), 4, out.length() - 4));
    return out.toBytes();
  }

  /**
   * Recovers the partition on nodes that join after its members died, and then rebuilds the
   * managers from those members alone. Gives the newcomers, which are down.
   */
  private static List<Integer> forgetARecovery(Story story) {
    List<Integer> first = story.config().nodes();
    List<Integer> late = recoverOnNewcomers(story, () -> {});
    rebuild(story, 3, first);
    story.run(ofSeconds(3));
    return late;
  }

  private static List<Integer> recoverOnNewcomers(Story story, Runnable beforeTheyJoin) {
    return recoverOnNewcomers(story, story.config().nodes(), beforeTheyJoin);
  }

  private static List<Integer> recoverOnNewcomers(
      Story story, List<Integer> stopped, Runnable beforeTheyJoin) {
    List<Integer> first = story.config().nodes();
    List<Integer> late = IntStream.range(0, 6).filter(n -> !first.contains(n)).boxed().toList();
    StoryOperator operator = new StoryOperator(story);
    for (int node : late) {
      story.wipe(node);
      operator.finish(new RemoveNode(node));
    }
    story.client.append("old history");
    story.run(ofSeconds(3));
    stopped.forEach(node -> story.stop(node, Machine::powerLoss));
    beforeTheyJoin.run();
    late.forEach(story::start);
    operator.recover();
    story.awaitWhole(3);
    story.client.append("new history");
    late.forEach(node -> story.stop(node, Machine::powerLoss));
    story.leaveTheModel();
    return late;
  }

  /** With no manager wiped, they reboot and one stays away, so that the rest rebuild unasked. */
  private static void rebuild(Story story, int wipedManagers, List<Integer> startedNodes) {
    long before = story.count(decided(Event.Kind.LAID_OUT));
    if (wipedManagers == 0) {
      story.cluster.managers.forEach(manager -> manager.hold(Machine::powerLoss));
      story.cluster.managers.subList(0, 2).forEach(Host::release);
      startedNodes.forEach(story::start);
      story.await(() -> story.count(decided(Event.Kind.LAID_OUT)) > before);
    } else {
      wipeManagers(story, wipedManagers);
      Command command = new Command(story);
      command.startAndInterrupt();
      startedNodes.forEach(story::start);
      command.run(true);
    }
  }
}
