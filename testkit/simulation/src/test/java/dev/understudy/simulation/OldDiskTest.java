package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.decidedOn;
import static dev.understudy.simulation.Seen.event;
import static dev.understudy.simulation.Seen.logged;
import static dev.understudy.simulation.Seen.sent;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment.Level;
import dev.understudy.node.link.PeerMessage.Ack;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.simulation.trace.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that come back with less than they acknowledged, unseen by the managers. */
class OldDiskTest {
  private static final List<String> SAVED = List.of("in the image", "after it");

  /** Longer than any time-out. */
  private static final Duration LONG = ofSeconds(90);

  @ParameterizedTest
  @CsvSource({"1, false, false", "2, false, true", "3, true, false", "4, true, true"})
  void anOldImageWaitsForItsAbsentPeers(long seed, boolean reboots, boolean fromACleanStop) {
    try (Story story = new Story(seed)) {
      int old = story.backups().get(0);
      story.client.append("in the image");
      if (fromACleanStop) {
        story.cluster.nodes.get(old).leave(() -> {}, () -> {});
        story.await(() -> !story.node(old).isRunning());
      }
      Drive.Snapshot image = story.image(old);
      if (fromACleanStop) {
        story.start(old);
        story.awaitWhole(3);
      }
      writeUnseenByManagers(story);
      List<Integer> peers = Stream.of(0, 1, 2).filter(node -> node != old).toList();
      peers.forEach(peer -> story.stop(peer, Machine::powerLoss));
      story.cluster.nodes.get(old).mayHalt = true;
      story.stop(
          old, reboots ? machine -> machine.rollback(image) : machine -> machine.restore(image));
      story.world.heal();
      story.start(old);
      story.assertWaits(LONG);
      peers.forEach(story::start);
      recoverIfAnImageWasFoundOut(story);
      assertEquals(SAVED, story.client.bodies());
      story.awaitWhole(3);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void oldImagesOfAllMembersWaitForOneThatWasJustDropped(long seed) {
    try (Story story = new Story(seed)) {
      int dropped = story.backups().get(0);
      List<Integer> members = List.of(story.primary(), story.backups().get(1));
      story.client.append("in the image");
      story.run(ofSeconds(2));
      List<Drive.Snapshot> images = members.stream().map(story::image).toList();
      story.client.append("after it");
      story.stop(dropped, Machine::kill);
      story.await(() -> story.config().member(dropped) == null);
      rollBackAndStart(story, members, images);
      story.assertWaits(LONG);
      story.start(dropped);
      recoverIfAnImageWasFoundOut(story);
      assertEquals(SAVED, story.client.bodies());
    }
  }

  @Test
  void oldImagesOfAllMembersAreGivenAwayByTheirMarks() {
    try (Story story = new Story(1)) {
      List<Integer> members = story.config().nodes();
      story.client.append("in the image");
      List<Drive.Snapshot> images = members.stream().map(story::image).toList();
      story.client.append("after it");
      story.run(ofSeconds(4));

      rollBackAndStart(story, members, images);
      story.assertWaits(LONG);
    }
  }

  /** The floor has risen past the write, and the former no longer vouches. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void oldImagesOfAllMembersNeverServeBelowTheFloor(long seed) {
    try (Story story = new Story(seed)) {
      int former = story.primary();
      List<Integer> members = story.backups();
      story.client.append("in the image");
      List<Drive.Snapshot> images = members.stream().map(story::image).toList();
      story.client.append("after it");
      story.stop(former, Machine::kill);
      story.await(
          () ->
              story.config().former(former) != null
                  && story.config().evidence().vouchers().isEmpty());
      rollBackAndStart(story, members, images);
      story.start(former);
      story.assertWaits(LONG);
      assertEquals(0, story.count(event(Step.CopyDeleted.class)));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aNewMemberThatIsRolledBackToNothingIsNotTrusted(long seed) {
    try (Story story = new Story(seed, "fleet.replicas", 2)) {
      int other = story.primary();
      int drained = story.backups().get(0);
      int added = 3 - other - drained;
      SAVED.forEach(story.client::append);
      Drive.Snapshot image = story.image(added);
      Runnable heal = story.world.cutOneWay(List.of(story.node(added)), story.managers());
      new StoryOperator(story)
          .ask(new OperatorMessage.Drain(drained), OperatorMessage.Progress.class);
      story.awaitEvent(event(Step.CopyDeleted.class).on(story.node(drained)).in(0));
      story.stop(other, Machine::powerLoss);
      story.rollBack(added, image);
      heal.run();
      story.start(added);
      story.assertWaits(LONG);
      story.start(other);
      assertEquals(SAVED, story.client.bodies());
    }
  }

  /** Damage to the last write looks like a write that was torn, and so never acknowledged. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedLastWriteIsNotTakenForTheEndOfTheLog(boolean reboots) {
    try (Story story = new Story(1, "fleet.replicas", 2)) {
      int primary = story.primary();
      int damaged = story.backups().get(0);
      story.client.append("in the image");
      writeUnseenByManagers(story);
      story.stop(primary, Machine::kill);
      story.stop(damaged, reboots ? Machine::powerLoss : Machine::kill);
      List.of("r it", "afte").forEach(text -> story.damage(damaged, text));
      story.world.heal();
      story.start(damaged);
      story.assertWaits(LONG);
      story.start(primary);
      assertEquals(SAVED, story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aPowerLossThatRollsThroughTheNodesLosesNothingWhenTheLastIsGivenUp(long seed) {
    try (Story story = new Story(seed, "fleet.nodes", 6, "fleet.ballast", "20GB")) {
      story.client.append("on three disks");
      int last = story.primary();
      List<Integer> others = new ArrayList<>(story.backups());
      others.forEach(node -> story.stop(node, Machine::powerLoss));
      story.run(ofMillis(400));
      for (int node = 0; node < 6; node++) {
        if (node != last && !others.contains(node)) {
          others.add(node);
          story.stop(node, Machine::powerLoss);
        }
      }
      story.run(ofSeconds(1));
      story.stop(last, Machine::powerLoss);
      others.forEach(story::start);
      story.assertWaits(ofSeconds(20));
      new StoryOperator(story).recover();
      assertEquals(List.of("on three disks"), story.client.bodies());
      story.client.append("without the last member");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aLearnerMendsMembersThatWereAllRolledBack(long seed) {
    try (Story story = new Story(seed)) {
      int learner = story.backups().get(1);
      Runnable rollBackMembers = writeBeyondImagesWith(story, learner);
      story.stop(learner, Machine::powerLoss);
      rollBackMembers.run();
      story.run(ofSeconds(2));
      story.start(learner);
      assertEquals(
          List.of("in the image", "after it", "which tells the learner of the commit"),
          story.client.bodies());
      story.awaitWhole(3);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aLearnerThatRanThroughoutMendsMembersThatWereAllRolledBack(long seed) {
    try (Story story = new Story(seed)) {
      writeBeyondImagesWith(story, story.backups().get(1)).run();
      assertEquals(
          List.of("in the image", "after it", "which tells the learner of the commit"),
          story.client.bodies());
      story.awaitWhole(3);
    }
  }

  /** No new term or restart forgets that the learner is owed a hearing. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void membersThatWereAllRolledBackWaitForALearner(long seed) {
    try (Story story = new Story(seed)) {
      int learner = story.backups().get(1);
      Runnable rollBackMembers = writeBeyondImagesWith(story, learner);
      story.node(learner).pause();
      rollBackMembers.run();
      story.assertWaits(ofSeconds(20));
      for (Member member : story.config().members()) {
        story.stop(member.node(), Machine::powerLoss);
        story.start(member.node());
      }
      story.assertWaits(ofSeconds(20));

      story.node(learner).resume();
      assertEquals(
          List.of("in the image", "after it", "which tells the learner of the commit"),
          story.client.bodies());
    }
  }

  /** The learner starts without its volume and is let go, so every witness is an old image. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aNodeKeepsTheCommittedWritesThatEveryWitnessHasForgotten(long seed) {
    try (Story story = new Story(seed)) {
      int learner = story.backups().get(1);
      Runnable rollBackMembers = writeBeyondImagesWith(story, learner);
      // A commit point is stored within a second.
      story.run(ofSeconds(1));
      Drive.Snapshot volume = story.image(learner);
      story.leaveTheModel();
      story.wipe(learner);
      story.config().members().forEach(member -> story.stop(member.node(), Machine::powerLoss));
      story.world.heal();
      story.start(learner);
      story.await(() -> story.config().learners().isEmpty());
      rollBackMembers.run();
      story.config().members().forEach(member -> story.start(member.node()));
      story.client.append("since");

      story.rollBack(learner, volume);
      story.start(learner);
      assertKeepsLostWrites(story, learner);
    }
  }

  /** Gives what rolls both members back to before two writes that only the learner then has. */
  private static Runnable writeBeyondImagesWith(Story story, int learner) {
    List<Integer> members = Stream.of(0, 1, 2).filter(node -> node != learner).toList();
    story.client.append("in the image");
    story.stop(learner, Machine::kill);
    story.await(
        () ->
            story.config().former(learner) != null
                && story.config().evidence().vouchers().isEmpty());
    story.start(learner);
    story.awaitEvent(sent(Ack.class).on(story.node(learner)).in(0));
    story.world.cut(story.nodes(), story.managers());
    List<Drive.Snapshot> images = members.stream().map(story::image).toList();
    story.client.append("after it");
    story.client.append("which tells the learner of the commit");
    story.run(ofMillis(20));
    return () -> rollBackAndStart(story, members, images);
  }

  /** That witness is then lost, and no other is a sure member. */
  private static void recoverIfAnImageWasFoundOut(Story story) {
    if (story.count(Seen.decided(Event.Kind.DISK_ROLLED_BACK)) > 0) {
      new StoryOperator(story).recover();
    }
  }

  private static void assertKeepsLostWrites(Story story, int node) {
    story.run(LONG);
    assertEquals(1, story.count(logged(Level.ALARM, "has committed writes").on(story.node(node))));
    assertEquals(
        0,
        story.count(
            event(Step.CopyDeleted.class)
                .orElse(event(Step.LogReset.class))
                .on(story.node(node))
                .in(0)));
    assertNull(story.config().member(node));
  }

  /**
   * Leaves the nodes cut from the managers, which would otherwise learn how far each has synced.
   */
  private static void writeUnseenByManagers(Story story) {
    story.world.cut(story.nodes(), story.managers());
    story.client.append("after it");
  }

  private static void rollBackAndStart(
      Story story, List<Integer> nodes, List<Drive.Snapshot> images) {
    IntStream.range(0, nodes.size()).forEach(i -> story.rollBack(nodes.get(i), images.get(i)));
    story.world.heal();
    nodes.forEach(story::start);
  }

  /** It may come back on an image from before that write. */
  @Test
  void theAckOfANodeThatHasGoneCommitsNothing() {
    try (Story story = new Story(1, "fleet.replicas", 2, "fleet.racks", 2, "fleet.nodes", 2)) {
      story.client.append("before");
      Drive disk = story.node(story.primary()).drive();
      int backup = story.backups().get(0);
      disk.stall(true);
      StoryClient.Pending write = story.client.sendAppend("acknowledged by the backup");
      story.run(ofMillis(50));
      story.stop(backup, Machine::kill);
      story.run(ofMillis(50));
      disk.stall(false);
      story.run(ofSeconds(2));
      assertNull(write.outcome);
      story.start(backup);
      assertEquals(2L, write.result());
    }
  }

  @Test
  void aDamagedLogLosesItsVoteInTheStepThatRegistersIt() {
    try (Story story = new Story(1)) {
      List.of("first", "second", "third").forEach(story.client::append);
      int backup = story.backups().get(0);
      story.stop(backup, Machine::kill);
      story.damage(backup, "first");
      story.start(backup);
      story.awaitEvent(decidedOn(backup, Event.Kind.NODE_RESTARTED));
      assertNull(story.config().member(backup));
    }
  }

  @Test
  void nodesThatAreGivenUpAfterABlackoutRejoinWithTailsThatNobodyWasPromised() {
    try (Story story = new Story(1)) {
      story.client.append("saved");
      int first = story.backups().get(0);
      List<Integer> others = List.of(story.primary(), story.backups().get(1));
      story.stop(first, Machine::powerLoss);
      story.client.sendAppend("never acknowledged");
      story.run(ofMillis(30));
      others.forEach(node -> story.stop(node, Machine::powerLoss));
      story.start(first);
      story.run(ofSeconds(5));
      new StoryOperator(story).recover();
      story.client.append("alone");
      others.forEach(story::start);
      story.awaitWhole(3);
    }
  }

  @Test
  void aTailThatASureMemberRuledOutIsDroppedThoughItsNodeWasWrittenOff() {
    try (Story story = new Story(1)) {
      int primary = story.primary();
      story.client.append("saved");
      story.world.cut(
          List.of(story.node(primary)), story.backups().stream().map(story::node).toList());
      story.client.sendAppend("only on the primary");
      story.run(ofMillis(50));
      story.stop(primary, Machine::powerLoss);
      story.world.heal();
      story.run(ofSeconds(5));
      new StoryOperator(story).writeOff(primary);
      story.start(primary);
      story.awaitWhole(3);
      assertEquals(0, story.count(logged(Level.ALARM, "has committed writes")));
    }
  }
}
