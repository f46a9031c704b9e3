package dev.understudy.simulation;

import static dev.understudy.simulation.RestoredManagersTest.images;
import static dev.understudy.simulation.RestoredManagersTest.others;
import static dev.understudy.simulation.RestoredManagersTest.restore;
import static dev.understudy.simulation.WriteOffTest.assertContains;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.RecoverAll;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.protocol.operations.OperatorMessage.RecoveryOfAll;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.WriteOff;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A witness that is absent, emptied or written off has not answered. */
class WitnessTest {
  /** Longer than a partition waits before it goes on alone. */
  private static final Duration LONG = ofSeconds(30);

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void anOldImageBesideEmptiedDisksWaitsForAnOperator(long seed) {
    try (Story story = new Story(seed)) {
      List<Integer> peers = rollBackAMemberUnseen(story);
      peers.forEach(node -> story.cluster.nodes.get(node).mayHalt = true);
      peers.forEach(node -> story.node(node).wipe());
      peers.forEach(story::start);
      assertServesNothing(story);

      assertContains("restored from an image", new StoryOperator(story).recover().loss());
      assertFalse(story.client.bodies().contains("after it"));
      story.awaitWhole(3);
    }
  }

  /** It opens no term meanwhile, which would make its log look the better one. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void noWriteOffLetsAnOldImageGoOn(int minCopies) {
    try (Story story = new Story(1, "settings.min_copies", minCopies)) {
      List<Integer> peers = rollBackAMemberUnseen(story);
      story.run(ofSeconds(10));
      new StoryOperator(story).ask(new WriteOff(peers, List.of(), false, true), Refused.class);
      StoryClient.Pending write = assertServesNothing(story);

      peers.forEach(story::start);
      write.result();
      assertEquals(List.of("in the image", "after it", "waited"), story.client.bodies());
    }
  }

  /** The write-off is taken while the other member still runs, and that one reboots next. */
  @Test
  void aMemberThatWasWrittenOffIsAwaitedUntilTheFloorHasRisen() {
    try (Story story =
        new Story(
            1, "fleet.replicas", 2, "fleet.racks", 2, "fleet.nodes", 2, "settings.min_copies", 2)) {
      int last = story.primary();
      int gone = story.backups().get(0);
      story.client.append("saved");
      story.stop(gone, Machine::powerLoss);
      story.run(ofSeconds(10));
      StoryOperator operator = new StoryOperator(story);
      operator.writeOff(gone);
      story.stop(last, Machine::powerLoss);
      List.of(last, gone).forEach(story::start);

      operator.recover();
      assertEquals(List.of("saved"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatRanOnOrHasAProofNeedsNoOtherWitness(boolean killed) {
    try (Story story = new Story(1)) {
      story.client.append("saved");
      int sure = story.backups().get(0);
      Host manager = story.cluster.managers.get(story.cluster.managerLeader());
      manager.hold(Machine::powerLoss);
      others(List.of(sure), 3).forEach(story::wipe);
      others(List.of(sure), 3).forEach(story::start);
      if (killed) {
        story.stop(sure, Machine::kill);
        story.start(sure);
      }

      assertEquals(2L, story.client.append("unaided"));
      story.awaitWhole(3);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "true, false, 1",
    "true, true, 1",
    "true, true, 2",
    "false, true, 1",
    "false, true, 2"
  })
  void restoredManagersTakeNoAbsentOrEmptiedMemberForAWitness(
      boolean wasPrimary, boolean emptied, int minCopies) {
    try (Story story =
        new Story(
            1, "fleet.nodes", 5, "settings.copy_delay", "1s", "settings.min_copies", minCopies)) {
      story.client.append("before");
      story.run(ofSeconds(2));
      int last = wasPrimary ? story.primary() : story.backups().get(0);
      List<Integer> stale = story.config().nodes().stream().filter(node -> node != last).toList();
      List<Integer> unknown = others(story.config().nodes(), 5);
      List<Drive.Snapshot> images = images(story);
      stale.forEach(node -> story.stop(node, Machine::kill));
      story.client.append("after the image");
      story.awaitWhole(3);

      others(stale, 5).forEach(node -> story.stop(node, Machine::powerLoss));
      story.leaveTheModel();
      restore(story, images);
      stale.forEach(story::start);
      if (emptied) {
        story.node(last).wipe();
        story.start(last);
      }
      StoryClient.Pending write = assertServesNothing(story);

      unknown.forEach(story::start);
      if (emptied) {
        story.run(ofSeconds(5));
        new StoryOperator(story).recover();
      } else {
        story.start(last);
      }
      write.result();
      assertEquals(List.of("before", "after the image", "waited"), story.client.bodies());
    }
  }

  /** The managers hear all three, so only the new primary can tell that an answer is missing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTakeoverWaitsForAWitnessThatOnlyItsPeersCannotReach(boolean isVoucher) {
    try (Story story = new Story(1)) {
      story.client.append("saved");
      int voucher = story.backups().get(0);
      int cutOff = isVoucher ? voucher : story.backups().get(1);
      story.stop(voucher, Machine::kill);
      story.await(() -> story.config().member(voucher) == null);
      others(List.of(voucher), 3).forEach(node -> story.stop(node, Machine::powerLoss));
      story.world.cut(
          List.of(story.node(cutOff)),
          others(List.of(cutOff), 3).stream().map(story::node).toList());
      List.of(0, 1, 2).forEach(story::start);
      StoryClient.Pending write = assertServesNothing(story);

      story.world.heal();
      assertEquals(2L, write.result());
    }
  }

  /** Of the two managers that are left, one lags and the other is an old image. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void writingAManagerOffEndsNoWaitForANode(long seed) {
    try (Story story = Story.withoutLogKeepers(seed)) {
      story.client.append("before");
      story.run(ofSeconds(2));
      List<Integer> stale = story.backups();
      int last = story.primary();
      List<Host> managers = story.cluster.managers;
      managers.get(0).hold(Machine::powerLoss);
      story.run(ofSeconds(5));
      Drive.Snapshot image = images(story).get(1);
      stale.forEach(node -> story.stop(node, Machine::kill));
      story.client.append("after the image");

      story.stop(last, Machine::kill);
      story.leaveTheModel();
      managers.get(2).hold(Machine::powerLoss);
      managers.get(1).hold(machine -> machine.rollback(image));
      managers.subList(0, 2).forEach(Host::release);
      stale.forEach(story::start);
      story.run(ofSeconds(10));
      new StoryOperator(story)
          .ask(new WriteOff(List.of(), List.of(2), false, true), Progress.class);
      StoryClient.Pending write = assertServesNothing(story);

      story.start(last);
      write.result();
      assertEquals(List.of("before", "after the image", "waited"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @CsvSource({"2, away during a `recover`", "3, every partition would wait"})
  void theDryRunOfARebuildListsItsNodesAndSaysWhatItCannotKnow(int wipedManagers, String stake) {
    try (Story story = new Story(1)) {
      story.cluster.managers.forEach(manager -> manager.damaged = true);
      RebuildTest.wipeManagers(story, wipedManagers);
      story.run(ofSeconds(8));

      String dryRun = new RebuildTest.Command(story).run(false);
      assertContains("node:0, node:1, node:2. It cannot know that these are all", dryRun);
      assertContains(stake, dryRun);
    }
  }

  /** Every process then shows one past, as after a blackout, so no rule could tell. */
  @Test
  void theConsentToARecoveryNamesWhatWouldBringTheOldHistoryBack() {
    try (Story story = new Story(1, "fleet.nodes", 6)) {
      List<Integer> first = story.config().nodes();
      story.client.append("old history");
      story.run(ofSeconds(3));
      List<Drive.Snapshot> images = images(story);
      first.forEach(node -> story.stop(node, Machine::powerLoss));
      Recovery offer = new StoryOperator(story).recover();
      assertContains("erase every earlier image of a manager's", offer.toErase());
      first.forEach(node -> assertContains("node:" + node, offer.toErase()));
      story.client.append("new history");

      others(first, 6).forEach(node -> story.stop(node, Machine::powerLoss));
      story.leaveTheModel();
      restore(story, images);
      first.forEach(story::start);
      assertEquals(List.of("old history"), story.client.bodies());
    }
  }

  @Test
  void membersThatOnlyTheManagersCannotReachAreNotOfferedForRecovery() {
    try (Story story = new Story(1)) {
      story.client.append("saved");
      int emptied = story.primary();
      List<Integer> cutOff = others(List.of(emptied), 3);
      story.world.cut(cutOff.stream().map(story::node).toList(), story.managers());
      story.wipe(emptied);
      story.start(emptied);
      story.run(ofSeconds(2));

      StoryOperator operator = new StoryOperator(story);
      assertEquals(3, operator.status().nodesUp());
      String warnings = operator.status().warnings().toString();
      assertContains(
          "do not hear node:%d, node:%d".formatted(cutOff.get(0), cutOff.get(1)), warnings);
      assertFalse(warnings.contains("recover"), warnings);
      operator.ask(new Recover(0, 0), Refused.class);
      assertEquals(0, operator.ask(new RecoverAll(0), RecoveryOfAll.class).remaining());

      // With no peer left to show that they run, nothing tells them from dead ones.
      story.run(ofSeconds(5));
      assertEquals(1, operator.status().nodesUp());
      assertContains("not only cut off", operator.ask(new Recover(0, 0), Recovery.class).loss());

      story.world.heal();
      assertEquals(List.of("saved"), story.client.bodies());
    }
  }

  /** Gives its peers, which have lost power with a write that the image lacks. */
  private static List<Integer> rollBackAMemberUnseen(Story story) {
    int old = story.backups().get(0);
    story.client.append("in the image");
    story.run(ofSeconds(2));
    story.world.cut(story.nodes(), story.managers());
    Drive.Snapshot image = story.image(old);
    story.client.append("after it");
    List<Integer> peers = others(List.of(old), 3);
    peers.forEach(node -> story.stop(node, Machine::powerLoss));
    story.rollBack(old, image);
    story.world.heal();
    story.start(old);
    return peers;
  }

  /** Gives a write that waits. */
  private static StoryClient.Pending assertServesNothing(Story story) {
    story.assertWaits(LONG);
    StoryClient.Pending write = story.client.sendAppend("waited");
    story.run(LONG);
    assertNull(write.outcome);
    return write;
  }
}
