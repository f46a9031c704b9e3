package dev.understudy.simulation;

import static dev.understudy.simulation.RebuildTest.wipeManagers;
import static dev.understudy.simulation.Seen.decided;
import static dev.understudy.simulation.Seen.logged;
import static dev.understudy.simulation.Seen.sent;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment.Level;
import dev.understudy.marks.ExpectedToFail;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage.AskStatus;
import dev.understudy.protocol.operations.OperatorMessage.Leaderless;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.RebuildManagers;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.RemoveManager;
import dev.understudy.protocol.operations.OperatorMessage.RemoveNode;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import dev.understudy.protocol.operations.OperatorMessage.WriteOff;
import dev.understudy.protocol.report.RebuildMessage.Inventory;
import dev.understudy.protocol.report.RebuildMessage.Recall;
import dev.understudy.simulation.RebuildTest.Command;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rebuild is refused when it is not needed, works when it is, and comes to an end. */
class RebuildTroublesTest {
  @Test
  void itIsRefusedByAManagerThatIsCutOffFromALeaderWhichTheNodesObey() {
    try (Story story = new Story(1)) {
      Machine alone = story.managers().get((story.cluster.managerLeader() + 1) % 3);
      story.world.cut(
          story.managers().stream().filter(each -> !each.equals(alone)).toList(), List.of(alone));
      story.run(ofSeconds(3));

      Reply last = new Command(story, List.of(alone.address())).end(true);
      assertTrue(assertInstanceOf(Refused.class, last).reason().contains("have a leader"));
      assertEquals(1, story.count(decided(Event.Kind.LAID_OUT)));
    }
  }

  @Test
  void aRefusalFromWhileTheyHadALeaderIsNotToldOnceItIsGone() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      Host leader = story.cluster.managers.get(story.cluster.managerLeader());
      List<Host> others = story.cluster.managers.stream().filter(each -> each != leader).toList();
      others.forEach(manager -> manager.hold(Machine::wipe));
      others.forEach(Host::release);
      story.run(ofSeconds(3));
      new StoryOperator(story)
          .ask(new RebuildManagers(story.cluster.managerAddresses, true), Progress.class);
      story.awaitEvent(logged(Level.INFO, "no longer leads"));

      Reply last = new Command(story, List.of(leader.loops.get(0).address())).end(true);

      assertInstanceOf(Progress.class, last, last.toString());
      assertEquals(1, story.count(logged(Level.WARN, "were rebuilt")));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommandThatWasHeldUpHearsThatItsRebuildWorked(boolean managersRestart) {
    try (Story story = new Story(1)) {
      story.client.append("before");
      wipeManagers(story, 2);
      story.run(ofSeconds(10));
      StoryOperator operator = new StoryOperator(story);
      RebuildManagers order = new RebuildManagers(story.cluster.managerAddresses, true, 7);
      while (story.count(logged(Level.WARN, "were rebuilt")) == 0) {
        operator.ask(order, Progress.class);
      }
      story.run(ofSeconds(10));
      if (managersRestart) {
        story.cluster.managers.forEach(manager -> manager.hold(Machine::kill));
        story.cluster.managers.forEach(Host::release);
        story.run(ofSeconds(5));
      }
      operator.finish(order);
      assertEquals(1, story.count(logged(Level.WARN, "were rebuilt")));
      assertInstanceOf(Refused.class, new Command(story).end(true));
    }
  }

  @Test
  void aBlankNodeThatHasJoinedAnEmptyClusterComesAlong() {
    try (Story story = new Story(1, "fleet.nodes", 4)) {
      story.client.append("before");
      int spare = spareOf(story);
      story.wipe(spare);
      // An empty cluster takes no node once the old ones have called.
      story.config().nodes().forEach(node -> story.node(node).pause());
      wipeManagers(story, 3);
      story.start(spare);
      story.run(ofSeconds(5));
      assertEquals(1, new StoryOperator(story).status().nodes());
      story.config().nodes().forEach(node -> story.node(node).resume());
      story.run(ofSeconds(5));

      assertInstanceOf(Progress.class, new Command(story).end(true));
      new StoryOperator(story).awaitStatus(status -> status.nodesUp() == 4);
      new StoryOperator(story).recover();
      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  @Test
  void itEndsThoughEveryNodeThatTheClusterHadIsWrittenOff() {
    try (Story story = new Story(1, "fleet.nodes", 4)) {
      int spare = spareOf(story);
      StoryOperator operator = new StoryOperator(story);
      story.wipe(spare);
      operator.finish(new RemoveNode(spare));
      story.run(ofSeconds(1));
      wipeManagers(story, 2);
      story.config().nodes().forEach(story::wipe);
      story.start(spare);
      Command command = new Command(story);
      command.startAndInterrupt();
      operator.ask(new AskStatus(), Leaderless.class);
      operator.ask(new WriteOff(List.of(), List.of(), true, true), Progress.class);

      command.run(true);
      operator.awaitStatus(status -> status.nodesUp() == 1);
    }
  }

  @Test
  void anUnaskedOneOutlivesItsCoordinator() {
    try (Story story = new Story(1, "fleet.managers", 5)) {
      story.client.append("before");
      blackout(story, 4);
      story.awaitEvent(logged(Level.WARN, "drops its log: the managers have been rebuilt"));
      story.cluster.managers.get(0).hold(Machine::kill);

      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  @Test
  void aCoordinatorBeginsAgainWhenANodeIsPromisedToALaterEpoch() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      story.cluster.managers.forEach(manager -> manager.damaged = true);
      wipeManagers(story, 3);
      Machine first = story.managers().get(0);
      Machine rival = story.managers().get(1);
      story.world.cut(List.of(rival), List.of(first, story.managers().get(2)));
      story.run(ofSeconds(3));
      story.nodes().forEach(node -> node.drive().slow(ofMillis(300)));
      new Command(story, List.of(first.address())).order();
      story.awaitEvent(sent(Recall.class, recall -> recall.epoch() > 0).on(first));
      Runnable mend = story.world.cut(List.of(first), story.nodes());
      new Command(story, List.of(rival.address())).order();
      story.awaitEvent(sent(Recall.class, recall -> recall.epoch() > 0).on(rival));
      story.run(ofMillis(50));
      story.cluster.managers.get(1).hold(Machine::kill);

      long foundedBefore = story.count(decided(Event.Kind.LAID_OUT).on(first));

      mend.run();

      story.run(ofSeconds(20));
      assertEquals(1, story.count(decided(Event.Kind.LAID_OUT).on(first)) - foundedBefore);
      new StoryOperator(story).recover();
      story.awaitWhole(3);
      story.stop(story.primary(), Machine::kill);
      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  /** The manager that is left has dropped its log, and so knows of no seats. */
  @Test
  void theCommandFindsAGroupWhoseFounderIsGone() {
    try (Story story = new Story(1, "fleet.managers", 5)) {
      story.client.append("before");
      story.cluster.managers.forEach(manager -> manager.damaged = true);
      wipeManagers(story, 3);
      story.run(ofSeconds(3));
      new Command(story, List.of(story.cluster.managerAddresses.get(3))).order();
      story.awaitEvent(logged(Level.WARN, "drops its log: the managers have been rebuilt"));
      story.world.cut(story.managers().subList(3, 4), story.managers().subList(4, 5));
      story.run(ofMillis(20));
      story.cluster.managers.get(4).hold(Machine::kill);
      wipeManagers(story, 4);
      story.world.heal();
      story.cluster.managers.get(4).release();
      new Command(story).run(true);
      new StoryOperator(story).recover();
      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  @Test
  void aRemovedManagerThatStillRunsDoesNotCoordinate() {
    try (Story story = new Story(1, "fleet.managers", 4)) {
      story.client.append("before");
      StoryOperator operator = new StoryOperator(story);
      story.cluster.managers.get(0).hold(Machine::powerLoss);
      operator.finish(new RemoveManager(0));
      story.run(ofSeconds(2));
      story.cluster.managers.get(0).release();
      blackout(story, 3);

      assertEquals(List.of("before"), story.client.bodies());
      assertEquals(
          List.of(1, 2, 3), operator.status().managers().stream().map(each -> each.id()).toList());
    }
  }

  @Test
  void statusNamesTheCommandWhenAllManagersAreBlank() {
    try (Story story = new Story(1)) {
      story.cluster.managers.forEach(manager -> manager.damaged = true);
      wipeManagers(story, 3);

      assertAdvisesARebuild(story);
    }
  }

  @Test
  void aRebuildThatWasBrokenOffIsFinishedByTheLeaderThatTheNodesRefuse() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      breakOffARebuild(story);

      story.awaitEvent(decided(Event.Kind.LAID_OUT));

      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  /** With a node away, nothing ends it unasked. */
  @Test
  void statusNamesTheCommandWhenARebuildWasBrokenOff() {
    try (Story story = new Story(1)) {
      breakOffARebuild(story);
      story.stop(0, Machine::kill);
      story.run(ofSeconds(10));

      assertAdvisesARebuild(story);
    }
  }

  /** Its coordinator dies when some nodes have promised, and the old group meets them again. */
  private static void breakOffARebuild(Story story) {
    Machine alone = story.managers().get((story.cluster.managerLeader() + 1) % 3);
    List<Machine> old = story.managers().stream().filter(each -> !each.equals(alone)).toList();
    story.world.cut(old, List.of(alone));
    Runnable mend = story.world.cut(old, story.nodes());
    story.cluster.managers.forEach(manager -> manager.mayHalt = true);
    story.run(ofSeconds(6));
    story.node(0).drive().slow(ofMillis(500));
    new Command(story, List.of(alone.address())).order();
    story.awaitEvent(sent(Inventory.class, inventory -> inventory.askedEpoch() > 0));
    story.cluster.managers.get(story.managers().indexOf(alone)).hold(Machine::kill);
    mend.run();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRemovedNodeThatWasOnlyFrozenStaysOut(boolean rebuilt) {
    try (Story story = new Story(1, "fleet.nodes", 4)) {
      int spare = spareOf(story);
      story.cluster.nodes.get(spare).mayHalt = true;
      story.node(spare).pause();
      story.cluster.managers.forEach(manager -> manager.hold(Machine::kill));
      story.cluster.managers.forEach(Host::release);
      new StoryOperator(story).finish(new RemoveNode(spare));
      story.run(ofSeconds(3));
      if (rebuilt) {
        wipeManagers(story, 2);
        new Command(story).run(true);
      }

      story.node(spare).resume();
      story.await(() -> !story.node(spare).isRunning());
      assertEquals(3, new StoryOperator(story).status().nodes());
    }
  }

  @Test
  @ExpectedToFail(
      value = "the lost node may have gone on alone, with the lost managers",
      with = "still waiting",
      at = "bodies()")
  void twoIntactReplicasServeAfterItThoughTheThirdIsLost() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      int lost = story.backups().get(0);
      wipeManagers(story, 2);
      story.wipe(lost);
      story.start(lost);
      new Command(story).run(true);

      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  @Test
  void aDeposedLeaderDoesNotStopARemovedNodeThatHasJoinedAgain() {
    try (Story story = new Story(1, "fleet.nodes", 4)) {
      int spare = spareOf(story);
      story.stop(spare, Machine::wipe);
      new StoryOperator(story).finish(new RemoveNode(spare));
      Machine deposed = story.managers().get(story.cluster.managerLeader());
      story.world.cut(
          List.of(deposed),
          story.managers().stream().filter(each -> !each.equals(deposed)).toList());
      deposed.pause();
      story.start(spare);
      story.awaitEvent(decided(Event.Kind.NODE_JOINED));
      story.run(ofMillis(300));
      deposed.resume();
      story.run(ofSeconds(5));
      assertTrue(story.node(spare).isRunning());
    }
  }

  /** The charter of a node that was down still lists it, and so may a manager that was. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itDoesNotWaitForANodeThatWasRemoved(boolean managerMissedIt) {
    try (Story story = new Story(1, "fleet.nodes", 4, "fleet.managers", 5)) {
      story.client.append("before");
      int spare = spareOf(story);
      int member = story.backups().get(0);
      Host absent =
          managerMissedIt ? story.cluster.managers.get(3) : story.cluster.nodes.get(member);
      story.stop(spare, Machine::kill);
      absent.hold(Machine::kill);
      new StoryOperator(story).finish(new RemoveNode(spare));
      story.run(ofSeconds(3));
      wipeManagers(story, 3);
      story.run(ofSeconds(3));
      absent.release();
      new Command(story, List.of(story.cluster.managerAddresses.get(3))).run(true);
      assertEquals(3, new StoryOperator(story).status().nodes());
      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  @Test
  void norOnceNoManagerIsLeft() {
    try (Story story = new Story(1, "fleet.nodes", 4)) {
      story.client.append("before");
      int spare = spareOf(story);
      int member = story.backups().get(0);
      story.stop(spare, Machine::kill);
      story.stop(member, Machine::kill);
      story.run(ofSeconds(1));
      new StoryOperator(story).finish(new RemoveNode(spare));
      story.run(ofSeconds(3));
      story.cluster.managers.forEach(manager -> manager.damaged = true);
      wipeManagers(story, 3);
      story.run(ofSeconds(3));
      story.start(member);
      new Command(story).end(true);
      assertEquals(3, new StoryOperator(story).status().nodes());
    }
  }

  @Test
  void norIfTheLastManagerMissedTheRemoval() {
    try (Story story = new Story(1, "fleet.nodes", 4)) {
      story.client.append("before");
      int spare = spareOf(story);
      story.stop(spare, Machine::kill);
      story.cluster.managers.get(2).hold(Machine::kill);
      new StoryOperator(story).finish(new RemoveNode(spare));
      story.run(ofSeconds(3));
      wipeManagers(story, 2);
      story.cluster.managers.get(2).release();
      new Command(story).end(true);
      assertEquals(3, new StoryOperator(story).status().nodes());
    }
  }

  @Test
  void itDoesWaitForANodeThatHasJoinedUnderARemovedOnesNumber() {
    try (Story story = new Story(1, "fleet.nodes", 4)) {
      int spare = spareOf(story);
      int member = story.backups().get(0);
      story.wipe(spare);
      new StoryOperator(story).finish(new RemoveNode(spare));
      story.run(ofSeconds(3));
      story.stop(member, Machine::kill);
      story.start(spare);
      story.run(ofSeconds(3));
      story.stop(spare, Machine::kill);
      story.cluster.managers.forEach(manager -> manager.damaged = true);
      wipeManagers(story, 3);
      story.start(member);
      new Command(story).startAndInterrupt();
      story.run(ofSeconds(10));
      String wait = new StoryOperator(story).ask(new AskStatus(), Leaderless.class).explanation();
      assertTrue(wait.contains("node:" + spare), wait);
    }
  }

  @Test
  void aCoordinatorThatMissedTheRemovalOfAManagerGivesItNoSeat() {
    try (Story story = new Story(1, "fleet.managers", 5)) {
      story.client.append("before");
      StoryOperator operator = new StoryOperator(story);
      story.cluster.managers.get(0).hold(Machine::powerLoss);
      operator.finish(new RemoveManager(3));
      story.run(ofSeconds(2));
      blackout(story, 4);
      story.cluster.managers.get(0).release();
      story.awaitEvent(decided(Event.Kind.LAID_OUT));
      assertEquals(List.of("before"), story.client.bodies());
      story.run(ofSeconds(3));
      assertEquals(
          List.of(0, 1, 2, 4),
          operator.status().managers().stream().map(each -> each.id()).toList());
    }
  }

  /** The nodes have forgotten the address of a manager that the last rebuild went on without. */
  @Test
  void aSecondOneIsCoordinatedByAManagerThatTheNodesDoNotKnow() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      story.cluster.managers.forEach(manager -> manager.damaged = true);
      story.cluster.managers.get(0).hold(Machine::wipe);
      wipeManagers(story, 3);
      new Command(story).run(true);
      story.run(ofSeconds(3));
      wipeManagers(story, 3);
      story.cluster.managers.get(0).release();
      story.run(ofSeconds(3));
      new Command(story, List.of(story.cluster.managerAddresses.get(0))).run(true);
      new StoryOperator(story).recover();
      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  private static void assertAdvisesARebuild(Story story) {
    String advice = new StoryOperator(story).ask(new AskStatus(), Leaderless.class).explanation();
    assertTrue(advice.contains("`understudy rebuild-managers"), advice);
  }

  /** Everything reboots, and only the first so many managers return. */
  private static void blackout(Story story, int managers) {
    story.cluster.managers.forEach(manager -> manager.hold(Machine::powerLoss));
    story.cluster.nodes.forEach(node -> node.hold(Machine::powerLoss));
    story.cluster.nodes.forEach(Host::release);
    story.cluster.managers.subList(0, managers).forEach(Host::release);
  }

  private static int spareOf(Story story) {
    return IntStream.range(0, 4).filter(node -> story.config().member(node) == null).sum();
  }
}
