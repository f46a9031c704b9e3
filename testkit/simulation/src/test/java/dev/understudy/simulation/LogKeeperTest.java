package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Outcome;
import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment;
import dev.understudy.env.MachineSigns;
import dev.understudy.manager.serve.StatusView;
import dev.understudy.node.keeper.LogKeeper;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where no node can stand in, a manager's machine does, so no write rests on one disk (rule 1). */
class LogKeeperTest {
  private static final List<String> BOTH = List.of("on three nodes", "beside a manager");

  /** What befalls the manager that keeps the log. */
  enum Failure {
    KILL,
    POWER_LOSS,
    WIPE,
    PAUSE,
    CUT_FROM_THE_PRIMARY,
    STALLED_DISK
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noWriteIsLostWithTheLastNodeIfAnOlderCopyReturns(boolean comesBackEmpty) {
    try (Story story = new Story(1)) {
      int older = leaveOneNode(story).get(0);
      int last = story.primary();
      story.wipe(last);
      if (comesBackEmpty) {
        story.start(last);
      }
      story.assertWaits(ofSeconds(10));
      new StoryOperator(story).awaitAdvice("waiting for");
      story.start(older);
      assertEquals(BOTH, story.client.bodies());
      assertEquals(3L, story.client.append("after"));
    }
  }

  @Test
  void withoutOneRecoverNamesTheLoss() {
    try (Story story = new Story(1)) {
      List<Integer> absent = leaveOneNode(story);
      absent.forEach(node -> story.node(node).wipe());
      int last = story.primary();
      story.wipe(last);
      story.start(last);
      absent.forEach(story::start);
      StoryOperator operator = new StoryOperator(story);
      operator.awaitAdvice("start every node that there is, and then run `understudy recover`");
      Recovery offer = operator.recover();
      assertTrue(offer.loss().contains("losing every write"), offer.loss());
      assertEquals(List.of(), story.client.bodies());
      story.awaitWhole(3);
    }
  }

  @ParameterizedTest
  @EnumSource
  void anotherManagerTakesThePlaceOfOneThatFails(Failure failure) {
    try (Story story = new Story(1)) {
      leaveOneNode(story);
      int first = story.logKeeper();
      Host manager = story.cluster.node(first);
      Machine machine = manager.loops.get(0);
      switch (failure) {
        case KILL -> manager.hold(Machine::kill);
        case POWER_LOSS -> manager.hold(Machine::powerLoss);
        case WIPE -> wipe(manager);
        case PAUSE -> machine.pause();
        case CUT_FROM_THE_PRIMARY ->
            story.world.cut(List.of(machine), List.of(story.node(story.primary())));
        case STALLED_DISK -> machine.drive().stall(true);
      }
      assertEquals(3L, story.client.append("beside another"));
      assertNotEquals(first, story.logKeeper());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itFetchesWhatTheLostOneHadLogged(boolean restartsTheLastNode) {
    try (Story story = new Story(1)) {
      int older = leaveOneNode(story).get(0);
      int last = story.primary();
      turnTheLogOver(story);
      if (restartsTheLastNode) {
        story.stop(last, Machine::kill);
        story.start(last);
        story.client.append("after its restart");
      }
      wipe(story.cluster.node(story.logKeeper()));
      story.client.append("beside another");
      story.run(ofSeconds(3));
      new StoryOperator(story).awaitAdvice("a stand-in logs their writes");
      List<String> all = story.client.bodies();

      story.wipe(last);
      story.start(older);
      assertEquals(all, story.client.bodies());
    }
  }

  @Test
  void statusSaysIfItHasNoRoomForThatAndWritesGoOn() {
    try (Story story = new Story(1, "settings.kept_log_bytes", "256KiB")) {
      leaveOneNode(story);
      for (int turn = 0; turn < 2; turn++) {
        IntStream.range(0, 14).forEach(write -> story.client.append("x".repeat(8000)));
        Host manager = story.cluster.node(story.logKeeper());
        manager.hold(Machine::kill);
        story.client.append("beside another");
        manager.release();
        story.run(ofSeconds(6));
      }
      new StoryOperator(story).awaitAdvice("their log keeper lacks writes from before it joined");
      story.client.append("all the same");
    }
  }

  @Test
  void aQuietPartitionsFirstWriteDoesNotWaitAnew() {
    try (Story story = new Story(1)) {
      story.backups().forEach(backup -> story.stop(backup, Machine::kill));
      story.run(ofSeconds(12));
      StoryClient.Pending write = story.client.sendAppend("long after the failure");
      story.run(ofSeconds(3));
      assertEquals(Outcome.OK, write.outcome);
      assertTrue(story.config().hasLogKeeper());
    }
  }

  /** Each of the three keeps a part of the log, and one of them two parts. */
  @Test
  void theLogsOfManagersThatTookTurnsJoinUp() {
    try (Story story = new Story(1)) {
      int older = leaveOneNode(story).get(0);
      List<String> bodies = new ArrayList<>(BOTH);
      for (int turn = 0; turn < 4; turn++) {
        Host manager = story.cluster.node(story.logKeeper());
        manager.hold(Machine::powerLoss);
        bodies.add("turn " + turn);
        story.client.append("turn " + turn);
        manager.release();
        story.run(ofSeconds(6));
      }
      story.wipe(story.primary());
      story.start(older);
      assertEquals(bodies, story.client.bodies());
    }
  }

  /** From the third turn on, each has missed more than {@code log_bytes}. */
  @Test
  void oneThatHasHadItsTurnCanTakeAnother() {
    try (Story story = Story.withSmallLog(1, "memory", "2KB", "settings.log_bytes", "8KB")) {
      leaveOneNode(story);
      for (int turn = 0; turn < 3; turn++) {
        Host manager = story.cluster.node(story.logKeeper());
        manager.hold(Machine::kill);
        turnTheLogOver(story);
        manager.release();
        story.run(ofSeconds(6));
      }
    }
  }

  @Test
  void itLeavesANearlyFullDiskToItsManager() {
    try (Story story = new Story(1)) {
      story.managers().forEach(manager -> manager.drive().resize(1 << 20));
      List<Integer> absent = story.backups();
      absent.forEach(backup -> story.stop(backup, Machine::kill));
      StoryClient.Pending write = story.client.sendAppend("x".repeat(2 << 20));
      story.run(ofSeconds(20));
      story.managers().forEach(manager -> assertTrue(manager.drive().takeFullest() < 0.5));
      story.start(absent.get(0));
      assertEquals(1L, write.result());
    }
  }

  @Test
  void anOldImageOfItsDiskIsNotBelieved() {
    try (Story story = new Story(1)) {
      int older = leaveOneNode(story).get(0);
      int last = story.primary();
      Host manager = story.cluster.node(story.logKeeper());
      Drive.Snapshot image = manager.loops.get(0).drive().snapshot();
      story.client.append("not in the image");
      story.stop(last, Machine::powerLoss);
      manager.mayHalt = true;
      manager.hold(machine -> machine.rollback(image));
      manager.release();
      story.start(older);
      story.assertWaits(ofSeconds(20));
      story.start(last);
      assertEquals(3, story.client.bodies().size());
    }
  }

  @Test
  void aBlackoutNeedsNobody() {
    try (Story story = new Story(1)) {
      leaveOneNode(story).forEach(story::start);
      List<Host> all = new ArrayList<>(story.cluster.managers);
      all.addAll(story.cluster.nodes);
      all.forEach(host -> host.hold(Machine::powerLoss));
      all.forEach(Host::release);
      assertEquals(BOTH, story.client.bodies());
      story.awaitWhole(3);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRebuildOfTheManagersLosesNoWriteWhileOneOfItsDisksIsLeft(boolean isTheKeepers) {
    try (Story story = new Story(1)) {
      List<Integer> absent = leaveOneNode(story);
      Host keeping = story.cluster.node(story.logKeeper());
      List<Host> others = story.cluster.managers.stream().filter(each -> each != keeping).toList();
      for (Host lost : isTheKeepers ? others : List.of(keeping, others.get(0))) {
        wipe(lost);
        lost.release();
      }
      if (isTheKeepers) {
        int last = story.primary();
        story.wipe(last);
        story.start(last);
      }
      absent.forEach(story::start);
      story.run(ofSeconds(8));
      new RebuildTest.Command(story).run(true);
      new StoryOperator(story).recover();
      assertEquals(BOTH, story.client.bodies());
      story.awaitWhole(3);
    }
  }

  /** The log keeper goes back with them, and nothing else can deny that a former took over. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterImagesOfAllManagersRecoverKeepsEveryWrite(boolean hasRunOn) {
    try (Story story = new Story(1)) {
      story.client.append(BOTH.get(0));
      List<Integer> stale = story.backups();
      int last = story.primary();
      List<Drive.Snapshot> images = RestoredManagersTest.coldImagesUnknownTo(story, stale);
      story.client.append(BOTH.get(1));
      if (!hasRunOn) {
        story.stop(last, Machine::kill);
        story.start(last);
      }
      RestoredManagersTest.restore(story, images);
      stale.forEach(story::start);
      story.awaitEvent(Seen.decided(Event.Kind.LAID_OUT));
      new StoryOperator(story).recover();
      assertEquals(BOTH, story.client.bodies());
    }
  }

  @Test
  void aFullLogRefusesWritesUntilASecondNodeIsBack() {
    try (Story story = new Story(1, "settings.kept_log_bytes", "256KiB")) {
      int older = leaveOneNode(story).get(0);
      Drive disk = story.cluster.machine(story.logKeeper()).drive();
      StoryClient.Pending write;
      long sent = 2;
      do {
        write = story.client.sendAppend("x".repeat(8000));
        story.run(ofMillis(200));
      } while (++sent < 100 && write.outcome != null);
      StoryOperator operator = new StoryOperator(story);
      operator.awaitAdvice("1 partitions refuse writes: " + StatusView.KEPT_LOG_IS_FULL);
      story.run(ofSeconds(20));
      assertNull(write.outcome);
      assertTrue(keptBytes(disk) < 300 << 10, "it keeps " + keptBytes(disk));
      assertEquals(sent - 1, new StoryClient(story).bodies().size());

      story.start(older);
      assertEquals(sent, write.result());
      story.await(() -> story.config().nodes().stream().noneMatch(NodeIds::isLogKeeper));
      story.run(ofSeconds(3));
      assertTrue(keptBytes(disk) < 64 << 10, () -> "it keeps " + disk.list());
      story.stop(older, Machine::kill);
      assertEquals(sent + 1, story.client.append("there is room again"));
    }
  }

  @Test
  void aNodeThatMustCopyForLongTakesItsPlaceAtOnce() {
    try (Story story = new Story(1, "fleet.ballast", "200GB")) {
      List<Integer> absent = leaveOneNode(story);
      story.node(absent.get(0)).wipe();
      story.start(absent.get(0));
      story.await(() -> !story.config().hasLogKeeper());
      story.client.append("beside a node without the state");
      story.wipe(story.primary());
      story.start(absent.get(1));
      assertEquals(3, story.client.bodies().size());
    }
  }

  @Test
  void twoNodesThatReturnBeyondACutTakeOverThroughItsLog() {
    try (Story story = new Story(1)) {
      List<Integer> absent = leaveOneNode(story);
      int last = story.primary();
      returnBeyondACut(story, absent);

      story.await(() -> !story.config().hasLogKeeper() && story.config().filling().isEmpty());

      story.wipe(last);
      assertEquals(BOTH, story.client.bodies());
    }
  }

  /** The log takes 10 s, which is twice as long as a try that stands still. */
  @Test
  void alsoIfTheyNeedLongToFetchIt() {
    try (Story story = new Story(1, "fleet.network_mbit", 20)) {
      List<Integer> absent = story.backups();
      absent.forEach(backup -> story.stop(backup, Machine::kill));
      story.client.append("beside a manager");
      IntStream.range(0, 45).forEach(write -> story.client.append("x".repeat(550_000)));
      returnBeyondACut(story, absent);
      story.run(ofSeconds(30));
      story.await(() -> !story.config().hasLogKeeper() && story.config().filling().isEmpty());
    }
  }

  /** The log takes 30 s. */
  @Test
  void theLastNodeServesBetweenTheirTries() {
    try (Story story = new Story(1, "fleet.network_mbit", 20)) {
      returnToALongLog(story, 135);
      for (int write = 0; write < 500 && story.config().hasLogKeeper(); write++) {
        assertIsSavedInTime(story);
        story.run(ofMillis(200));
      }
      assertFalse(story.config().hasLogKeeper());
    }
  }

  /** Each pause adds more to the log than a try can fetch. */
  @Test
  void triesThatComeNoNearerBecomeRare() {
    try (Story story = new Story(1, "fleet.network_mbit", 20)) {
      returnToALongLog(story, 135);
      long begun = story.world.nanos();
      long slow = 0;
      while (story.world.nanos() - begun < ofSeconds(75).toNanos() && slow < 3) {
        long sent = story.world.nanos();
        story.client.append("x".repeat(20_000));
        slow += story.world.nanos() - sent > ofSeconds(5).toNanos() ? 1 : 0;
        story.run(ofMillis(20));
      }
      assertEquals(2, slow, "tries");

      story.run(ofMinutes(3));
      assertFalse(story.config().hasLogKeeper());
    }
  }

  @Test
  void oneThatLosesTheManagersWhileItFetchesGivesThePartitionBack() {
    try (Story story = new Story(1, "fleet.network_mbit", 20)) {
      int last = story.primary();
      returnToALongLog(story, 45);
      story.await(() -> story.primary() != last);
      story.run(ofSeconds(3));
      story.world.cut(List.of(story.node(story.primary())), story.managers());
      assertIsSavedInTime(story);
    }
  }

  private static void returnToALongLog(Story story, int writes) {
    List<Integer> absent = story.backups();
    absent.forEach(backup -> story.stop(backup, Machine::kill));
    story.client.append("beside a manager");
    IntStream.range(0, writes).forEach(write -> story.client.append("x".repeat(550_000)));
    returnBeyondACut(story, absent);
  }

  private static void assertIsSavedInTime(Story story) {
    long begun = story.world.nanos();
    story.client.append("meanwhile");
    long waitedNanos = story.world.nanos() - begun;
    assertTrue(waitedNanos < ofSeconds(15).toNanos(), "a write has waited " + waitedNanos + " ns");
  }

  /** The only former with a state left before a write that the log keeper lacks. */
  @Test
  void oneThatCannotIsTriedOnlyOnce() {
    try (Story story = new Story(1)) {
      List<Integer> absent = story.backups();
      int last = story.primary();
      story.client.append("on all");
      story.stop(absent.get(0), Machine::kill);
      story.client.append("on two nodes");
      story.wipe(absent.get(1));
      story.client.append("beside the log keeper");
      returnBeyondACut(story, absent);

      long slow = 0;
      for (int write = 0; write < 300; write++) {
        long begun = story.world.nanos();
        story.client.append("meanwhile");
        slow += story.world.nanos() - begun > ofMillis(100).toNanos() ? 1 : 0;
        story.run(ofMillis(200));
      }

      assertTrue(slow <= 1, slow + " writes were slow");
      assertEquals(last, story.primary());
    }
  }

  private static void returnBeyondACut(Story story, List<Integer> absent) {
    story.world.cut(
        List.of(story.node(story.primary())), absent.stream().map(story::node).toList());
    absent.forEach(story::start);
  }

  /** The last node's log no longer reaches back to the former's, which must take a full copy. */
  @Test
  void aFormerThatIsStillCopyingLosesNoWriteEither() {
    try (Story story =
        Story.withSmallLog(
            1, "memory", "2KB", "settings.log_bytes", "8KB", "fleet.ballast", "20GB")) {
      int former = leaveOneNode(story).get(0);
      int last = story.primary();
      story.client.append("soon to be damaged");
      turnTheLogOver(story);
      story.damage(last, "soon to be damaged");
      story.start(former);
      story.await(() -> story.world.coverage().counts().containsKey("a replica shelves its state"));
      story.run(ofSeconds(5));
      story.client.append("during its copy");
      List<String> all = story.client.bodies();
      story.wipe(last);
      new StoryOperator(story).recover();
      assertEquals(all, story.client.bodies());
    }
  }

  /** The last node has kept its log, so the former needs no copy, and nobody needs an operator. */
  @Test
  void norDoesOneThatHasMissedAsMuchBesideADiskWithRoom() {
    try (Story story =
        Story.withSmallLog(
            1, "memory", "2KB", "settings.log_bytes", "8KB", "fleet.ballast", "20GB")) {
      int former = leaveOneNode(story).get(0);
      int last = story.primary();
      turnTheLogOver(story);
      story.start(former);
      story.run(ofSeconds(5));
      story.client.append("after its return");
      List<String> all = story.client.bodies();
      story.wipe(last);
      assertEquals(all, story.client.bodies());
    }
  }

  @Test
  void onlyThePartitionsInWhichAWriteWaitsGetOne() {
    try (Story story = new Story(1, "fleet.partitions", 300)) {
      leaveOneNode(story);
      story.run(ofSeconds(10));
      assertEquals(
          List.of(story.config()),
          story
              .configs()
              .filter(each -> each.nodes().stream().anyMatch(NodeIds::isLogKeeper))
              .toList());
    }
  }

  @Test
  void allPartitionsCanHaveOneAtOnceAndNoManagerIsDeposed() {
    try (Story story = Story.withoutEvents(1, "fleet.partitions", 2000)) {
      int leader = story.cluster.managerLeader();
      List.of(1, 2).forEach(node -> story.stop(node, Machine::kill));
      List<StoryClient.Pending> writes =
          IntStream.range(0, 6000)
              .mapToObj(user -> story.client.send("append", "user" + user, "x"))
              .toList();
      story.await(() -> writes.stream().allMatch(write -> write.outcome == Outcome.OK));
      assertEquals(leader, story.cluster.managerLeader());
      assertFalse(
          story.configs().anyMatch(each -> each.member(NodeIds.logKeeperOf(leader)) != null));
    }
  }

  @Test
  void aManagerOnThePrimarysHostIsNoSecondDisk() {
    try (Story story = new Story(1)) {
      story.cluster.managers.forEach(manager -> putOnHostOf(story, story.primary(), manager));
      int other = story.backups().get(0);
      story.backups().forEach(backup -> story.stop(backup, Machine::kill));
      StoryClient.Pending write = story.client.sendAppend("waits");
      story.run(ofSeconds(30));
      assertNull(write.outcome);
      new StoryOperator(story).awaitAdvice("a manager that is on another host");
      story.start(other);
      assertEquals(1L, write.result());
    }
  }

  @Test
  void norIsItOneOnceTheNodeOnItsHostHasTakenOver() {
    try (Story story = new Story(1)) {
      int older = story.backups().get(0);
      int first = story.cluster.managerLeader() == 0 ? 1 : 0;
      putOnHostOf(story, older, story.cluster.managers.get(first));
      leaveOneNode(story);
      assertEquals(NodeIds.logKeeperOf(first), story.logKeeper());
      story.wipe(story.primary());
      story.start(older);
      assertEquals(3L, story.client.append("beside another manager"));
      assertNotEquals(NodeIds.logKeeperOf(first), story.logKeeper());
    }
  }

  /** The manager that would be chosen has another name than the last node, and one of its signs. */
  @ParameterizedTest
  @CsvSource({"100, 0", "0, 200"})
  void norIsOneThatSharesItsAddressOrItsKernel(int address, int kernelBoot) {
    try (Story story = new Story(1)) {
      int last = story.primary();
      story.backups().forEach(node -> story.node(node).show(new MachineSigns(node + 1, node + 1)));
      story.node(last).show(new MachineSigns(100, 200));
      story.managers().forEach(each -> each.show(new MachineSigns(address, kernelBoot)));
      // The leader is the last choice otherwise.
      int apart = story.cluster.managerLeader();
      story.managers().get(apart).show(new MachineSigns(101, 201));
      story.run(ofSeconds(6));

      leaveOneNode(story);
      assertEquals(NodeIds.logKeeperOf(apart), story.logKeeper());

      story.cluster.managers.get(apart).hold(Machine::kill);
      StoryClient.Pending write = story.client.sendAppend("waits");
      story.run(ofSeconds(20));
      assertNull(write.outcome, "the next leader knows the signs of the absent nodes too");
      story.cluster.managers.get(apart).release();
      assertEquals(3L, write.result());
    }
  }

  @Test
  void aKernelThatAllNodesShareRulesNoManagerOut() {
    try (Story story = new Story(1)) {
      List<Machine> all = new ArrayList<>(story.nodes());
      all.addAll(story.managers());
      all.forEach(each -> each.show(new MachineSigns(all.indexOf(each) + 1, 200)));
      story.run(ofSeconds(6));
      leaveOneNode(story);
    }
  }

  @Test
  void norDoesItAfterARebootThatOneNodeHasMissed() {
    try (Story story = new Story(1)) {
      List<Machine> all = new ArrayList<>(story.nodes());
      all.addAll(story.managers());
      all.forEach(each -> each.show(new MachineSigns(all.indexOf(each) + 1, 200)));
      story.run(ofSeconds(6));
      story.stop(0, Machine::kill);
      story.client.append(BOTH.get(0));

      all.forEach(each -> each.show(new MachineSigns(all.indexOf(each) + 1, 201)));
      List.of(1, 2).forEach(node -> story.stop(node, Machine::kill));
      List.of(1, 2).forEach(story::start);
      story.run(ofSeconds(10));
      story.stop(1, Machine::kill);
      assertIsSavedInTime(story);
    }
  }

  /** All nodes share a kernel, so it rules nobody out. All are in one zone, too. */
  @Test
  void butAManagerOnAnotherKernelComesFirst() {
    try (Story story = new Story(1)) {
      List<Machine> all = new ArrayList<>(story.nodes());
      all.addAll(story.managers());
      all.forEach(each -> each.show(new MachineSigns(all.indexOf(each) + 1, 200)));
      int apart = story.cluster.managerLeader();
      story.managers().get(apart).show(new MachineSigns(100, 201));
      story.run(ofSeconds(6));
      leaveOneNode(story);
      assertEquals(NodeIds.logKeeperOf(apart), story.logKeeper());
    }
  }

  @Test
  void itsManagerIsNotRemovedUnaskedUntilTwoNodesHaveTheState() {
    try (Story story = new Story(1)) {
      int older = leaveOneNode(story).get(0);
      StoryOperator operator = new StoryOperator(story);
      OperatorMessage.Request remove =
          new OperatorMessage.RemoveManager(NodeIds.managerOf(story.logKeeper()));
      operator.ask(remove, OperatorMessage.Refused.class);

      story.start(older);
      story.await(() -> story.config().nodes().stream().noneMatch(NodeIds::isLogKeeper));
      operator.finish(remove);
    }
  }

  @Test
  void oneThatHasBeenRemovedIsNotNamed() {
    try (Story story = new Story(1)) {
      int older = leaveOneNode(story).get(0);
      int first = NodeIds.managerOf(story.logKeeper());
      story.start(older);
      story.await(() -> story.config().nodes().stream().noneMatch(NodeIds::isLogKeeper));
      story.cluster.managers.get(first).unseated = true;
      new StoryOperator(story).finish(new OperatorMessage.RemoveManager(first));

      story.stop(older, Machine::kill);
      story.client.append("beside another manager");
      assertNotEquals(NodeIds.logKeeperOf(first), story.logKeeper());
    }
  }

  private static void putOnHostOf(Story story, int node, Host manager) {
    EmulatedLogKeeper keeper = Objects.requireNonNull(manager.logKeeper);
    LogKeeper.Options own = keeper.options;
    keeper.options =
        new LogKeeper.Options(
            own.manager(),
            own.zone(),
            story.node(node).address(),
            own.managers(),
            own.timing(),
            own.limitBytes(),
            own.ageNanos());
  }

  @Test
  void aHealthyClusterRunsNone() {
    try (Story story = new Story(1)) {
      story.stop(story.primary(), Machine::kill);
      story.client.append("on two nodes");
      story.run(ofSeconds(20));
      story.managers().forEach(manager -> assertEquals(0, keptBytes(manager.drive())));
    }
  }

  @Test
  void belowTheThirdLevelAPartitionStillGoesOnAlone() {
    try (Story story = Story.withoutLogKeepers(1)) {
      story.backups().forEach(backup -> story.stop(backup, Machine::kill));
      story.client.append("on one disk");
      assertTrue(story.config().alone());
      new StoryOperator(story).awaitAdvice("1 partitions save writes on ONE disk");
    }
  }

  @Test
  void andStatusSaysSoWhileThatLevelIsHeldBack() {
    try (Story story = Story.withoutLogKeepers(1)) {
      for (Host manager : story.cluster.managers) {
        manager.loops.get(0).install(Environment.BUILD_LEVEL);
        manager.hold(Machine::kill);
        manager.release();
        story.run(ofSeconds(3));
      }
      new StoryOperator(story).awaitAdvice("last node acknowledges writes on ONE disk");
    }
  }

  /** Writes several times what a log of 8 KB holds. */
  static void turnTheLogOver(Story story) {
    for (int write = 0; write < 50; write++) {
      story.client.append("x".repeat(1000));
      story.run(ofMillis(100));
    }
  }

  /** Kills the backups between two writes, and gives them. */
  private static List<Integer> leaveOneNode(Story story) {
    story.client.append(BOTH.get(0));
    List<Integer> backups = story.backups();
    backups.forEach(backup -> story.stop(backup, Machine::kill));
    StoryClient.Pending write = story.client.sendAppend(BOTH.get(1));
    story.run(ofMillis(7900));
    assertNull(write.outcome, "it has not waited for a node");
    story.run(ofSeconds(2));
    assertEquals(Outcome.OK, write.outcome);
    assertTrue(story.config().hasLogKeeper());
    return backups;
  }

  static void wipe(Host manager) {
    manager.mayHalt = true;
    manager.damaged = true;
    manager.hold(Machine::wipe);
  }

  private static long keptBytes(Drive drive) {
    return drive.list().entrySet().stream()
        .filter(file -> file.getKey().startsWith(LogKeeper.DIRECTORY))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }
}
