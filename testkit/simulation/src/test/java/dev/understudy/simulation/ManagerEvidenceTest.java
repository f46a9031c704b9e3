package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.decided;
import static dev.understudy.simulation.Seen.sent;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Address;
import dev.understudy.manager.ClusterPlan;
import dev.understudy.manager.Manager;
import dev.understudy.manager.ManagerOptions;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage.AskStatus;
import dev.understudy.protocol.operations.OperatorMessage.Leaderless;
import dev.understudy.protocol.operations.OperatorMessage.ManagerStatus;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.WriteOff;
import dev.understudy.protocol.report.RebuildMessage.Inventory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients and operators see of managers that restart. */
class ManagerEvidenceTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rebootedManagersWaitForAnAbsentOneUntilItIsWrittenOff(boolean byName) {
    try (Story story = new Story(1)) {
      story.client.append("before");
      story.cluster.managers.forEach(manager -> manager.hold(Machine::powerLoss));
      story.stop(story.primary(), Machine::powerLoss);
      story.cluster.managers.subList(0, 2).forEach(Host::release);
      StoryOperator operator = new StoryOperator(story);
      Leaderless wait = operator.ask(new AskStatus(), Leaderless.class);
      assertEquals(List.of(2), wait.awaitedManagers());
      assertTrue(wait.explanation().contains("write-off manager:2 --yes"), wait.explanation());

      List<Integer> named = byName ? List.of(2) : List.of();
      operator.ask(new WriteOff(List.of(), named, !byName, false), Progress.class);
      story.run(ofSeconds(5));
      assertEquals(wait, operator.ask(new AskStatus(), Leaderless.class));
      operator.ask(new WriteOff(List.of(), named, !byName, true), Progress.class);
      story.assertWaits(ofSeconds(10));
      story.start(story.primary());
      assertEquals(List.of("before"), story.client.bodies());

      story.cluster.managers.get(2).release();
      operator.awaitStatus(
          status -> status.managers().stream().filter(ManagerStatus::voter).count() == 3);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestoredManagerGivesTheOtherSideOfASplitNoPrimary(boolean reboot) {
    try (Story story = new Story(1)) {
      int leader = story.cluster.managerLeader();
      Host restored = story.cluster.managers.get((leader + 1) % 3);
      Machine stale = story.managers().get((leader + 2) % 3);
      Machine oldPrimary = story.node(story.primary());
      List<Machine> near =
          List.of(
              story.managers().get(leader),
              story.node(story.backups().get(0)),
              story.node(story.backups().get(1)));
      story.world.cut(List.of(stale), near);
      Runnable mend = story.world.cut(List.of(stale, oldPrimary), restored.loops);
      Drive.Snapshot image = restored.loops.get(0).drive().snapshot();
      story.world.cut(List.of(oldPrimary), near);
      story.client.append("after the split");

      long elections = story.count(decided(Event.Kind.MANAGER_ELECTED));
      restored.mayHalt = true;
      restored.hold(reboot ? each -> each.rollback(image) : each -> each.restore(image));
      mend.run();
      story.world.cut(restored.loops, near);
      restored.release();
      story.run(ofSeconds(20));
      assertEquals(elections, story.count(decided(Event.Kind.MANAGER_ELECTED)));
      story.world.heal();
      story.awaitWhole(3);
      assertEquals(List.of("after the split"), story.client.bodies());
    }
  }

  @Test
  void aNodeThatIsStoppedWithTheManagersDoesNotWaitLongForAHandover() {
    try (Story story = new Story(1)) {
      story.cluster.managers.forEach(manager -> manager.hold(Machine::kill));
      story.cluster.nodes.get(0).leave(() -> {}, () -> {});
      story.run(ofSeconds(4));
      assertFalse(story.node(0).isRunning());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {3, 5})
  void aBlackoutThatAManagerDoesNotSurviveNeedsNobody(long managers) {
    try (Story story = new Story(1, "fleet.managers", managers)) {
      story.client.append("before");
      story.cluster.managers.forEach(manager -> manager.hold(Machine::powerLoss));
      IntStream.range(0, 3).forEach(node -> story.stop(node, Machine::powerLoss));
      IntStream.range(0, 3).forEach(story::start);
      story.cluster.managers.stream().skip(1).forEach(Host::release);
      story.client.append("after");

      story.cluster.managers.get(0).release();
      new StoryOperator(story)
          .awaitStatus(status -> status.managers().stream().allMatch(ManagerStatus::voter));
      story.stop(story.primary(), Machine::powerLoss);
      assertEquals(List.of("before", "after"), story.client.bodies());
    }
  }

  @Test
  void aRebuildThatANodeHoldsUpGivesWayToTheManagerThatReturns() {
    try (Story story = new Story(1, "fleet.nodes", 4L)) {
      story.client.append("before");
      int spare = IntStream.range(0, 4).filter(n -> story.config().member(n) == null).sum();
      story.cluster.managers.forEach(manager -> manager.hold(Machine::powerLoss));
      IntStream.range(0, 4).forEach(node -> story.stop(node, Machine::powerLoss));
      IntStream.range(0, 4).forEach(story::start);
      story.cluster.managers.stream().skip(1).forEach(Host::release);
      story.run(ofSeconds(2));
      story.node(spare).drive().stall(true);
      story.awaitEvent(sent(Inventory.class, inventory -> inventory.askedEpoch() > 0));
      story.cluster.managers.get(0).release();
      assertEquals(List.of("before"), story.client.bodies());
      assertEquals(1, story.count(decided(Event.Kind.LAID_OUT)), "only at the first start");
    }
  }

  @Test
  void aBlankNodeIsNotTakenInByAnotherClustersManagerAtOneOfItsAddresses() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      story.cluster.managers.get(0).hold(Machine::wipe);
      Machine recycled = story.managers().get(0);
      List<Address> itself = List.of(recycled.address());
      Manager stranger =
          Manager.start(
              recycled.start(),
              new ManagerOptions(0, recycled.address(), itself, new ClusterPlan(1, 1, 1)),
              Observer.NONE);
      int blank = story.backups().get(0);
      // If the other nodes called, the stranger would not even invite the blank one.
      story.world.cut(
          List.of(story.node(story.primary()), story.node(story.backups().get(1))),
          List.of(recycled));
      story.wipe(blank);
      Runnable mend = story.world.cut(List.of(story.node(blank)), story.managers().subList(1, 3));
      story.start(blank);
      story.run(ofSeconds(8));
      mend.run();
      story.awaitWhole(3);
      assertEquals(0, stranger.status().nodes());
    }
  }
}
