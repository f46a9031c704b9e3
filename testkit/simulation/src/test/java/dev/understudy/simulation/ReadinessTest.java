package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.marks.ExpectedToFail;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.OperatorMessage.RemoveNode;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.simulation.audit.ProcessObserver;
import dev.understudy.simulation.operators.Supervisor;
import dev.understudy.workload.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a supervisor may do that knows only the readiness probe, SIGTERM and the exit code. */
class ReadinessTest {
  @ParameterizedTest
  @CsvSource({"3, 3, 1", "5, 3, 1", "2, 2, 1", "3, 3, 2"})
  void replacingEveryDiskInTurnLosesNothing(int nodes, int replicas, int loops) {
    try (Story story = withSlowCopies(nodes, "fleet.replicas", replicas, "fleet.loops", loops)) {
      AtomicBoolean done = new AtomicBoolean();
      new Supervisor(
              story.world,
              story.cluster,
              host -> {},
              host -> {
                assertFalse(host.leftWithLastCopy);
                wipe(host);
              })
          .roll(everyProcess(story), Duration.ZERO, () -> done.set(true));

      story.world.await(done::get, ofMinutes(3));
      assertEquals(List.of("kept"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 2, 1", "2, 2, 2", "3, 2, 1", "3, 2, 2", "3, 3, 1"})
  void anEmptyNodeWithFewerLoopsIsReadyOnceTheirCopiesAreMade(
      int nodes, int replicas, int minCopies) {
    try (Story story =
        withSlowCopies(
            nodes,
            "fleet.replicas",
            replicas,
            "fleet.loops",
            2,
            "settings.min_copies",
            minCopies,
            "settings.copy_delay",
            "1h")) {
      for (Host host : story.cluster.nodes) {
        host.hold(Machine::kill);
        wipe(host);
        host.usedLoops = 1;
        host.release();

        story.world.await(host::isReady, ofMinutes(3));
        for (Config config : story.configs().toList()) {
          assertEquals(
              replicas,
              config.members().stream()
                  .map(Member::node)
                  .filter(config::isComplete)
                  .filter(node -> NodeIds.loop(node) < usedLoopsBeside(node, story))
                  .count(),
              config.toString());
        }
      }
      assertEquals(List.of("kept"), story.client.bodies());
    }
  }

  private static int usedLoopsBeside(int node, Story story) {
    return NodeIds.isLogKeeper(node) ? 0 : story.cluster.nodes.get(NodeIds.machine(node)).usedLoops;
  }

  @Test
  void noNodeIsReadyOnceItsManagersHaveBecomeANewCluster() {
    BoundService service = Services.bind(CodecUpgradeTest.Bare.class);
    try (HeapRig rig = new HeapRig(service, service)) {
      rig.await(() -> rig.readyNodes() == 3);
      rig.manager.wipe();
      rig.startManagerWithInit(1, 3);

      // A node without a leader takes this long to stop.
      rig.run(3);
      assertEquals(0, rig.readyNodes());
    }
  }

  @Test
  void withoutALeaderTheFirstReplacedNodeHoldsTheSupervisorUp() {
    try (Story story = withSlowCopies(3)) {
      story.cluster.managers.forEach(host -> host.hold(Machine::kill));
      assertEquals(0, stop(story, story.cluster.nodes.subList(0, 1)));
      Host replaced = story.cluster.nodes.get(0);
      wipe(replaced);
      replaced.release();

      assertFalse(story.world.runUntil(replaced::isReady, ofSeconds(20)));
      story.cluster.managers.forEach(Host::release);
      story.world.await(replaced::isReady, ofMinutes(2));
      assertEquals(List.of("kept"), story.client.bodies());
    }
  }

  @Test
  void anEmptyNodeWaitsForPartitionsThatNeverNamedIt() {
    try (Story story = new Story(1, "fleet.nodes", 4, "settings.copy_delay", "8s")) {
      int spare =
          Stream.of(0, 1, 2, 3)
              .filter(n -> story.config().member(n) == null)
              .findAny()
              .orElseThrow();
      story.wipe(story.backups().get(0));
      story.wipe(spare);
      story.run(ofSeconds(2));
      story.start(spare);

      story.await(story.cluster.nodes.get(spare)::isReady);
      assertTrue(story.config().isComplete(spare));
    }
  }

  @Test
  void anEmptyNodeStaysUnreadyThroughARestartWhileItsSourcesAreDown() {
    try (Story story = withSlowCopies(3)) {
      story.wipe(2);
      story.start(2);
      story.await(() -> !story.config().learners().isEmpty());
      story.cluster.nodes.forEach(host -> host.hold(Machine::powerLoss));
      story.start(2);

      assertFalse(story.world.runUntil(story.cluster.nodes.get(2)::isReady, ofSeconds(20)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void theLossOfOneNodeLeavesTheOthersReady(int nodes) {
    try (Story story = withSlowCopies(nodes, "settings.copy_delay", "3s")) {
      List<Host> others = story.cluster.nodes.subList(1, nodes);
      story.wipe(0);
      assertFalse(story.world.runUntil(() -> !areReady(others), ofSeconds(20)));

      others.forEach(host -> host.hold(Machine::kill));
      others.forEach(Host::release);
      story.await(() -> areReady(others));
    }
  }

  @Test
  void aRunningNodeIsUnreadyWhileItMakesASecondCopy() {
    try (Story story = withSlowCopies(4)) {
      story.backups().forEach(story::wipe);
      int standIn = story.standIn();
      Host host = story.cluster.nodes.get(standIn);

      story.await(() -> !host.isReady());
      story.world.await(host::isReady, ofMinutes(1));
      assertTrue(story.config().isComplete(standIn));
    }
  }

  @ParameterizedTest
  @CsvSource({"3, true", "6, true", "3, false", "6, false"})
  void processesThatEachStartOnceTheEarlierOnesAreReadyComeUp(int nodes, boolean planned) {
    try (Story story = withSlowCopies(nodes)) {
      List<Host> order = everyProcess(story);
      List<Host> backwards = new ArrayList<>(order);
      Collections.reverse(backwards);
      for (Host host : backwards) {
        if (planned) {
          stop(story, List.of(host));
        } else {
          host.hold(Machine::powerLoss);
        }
      }

      for (Host host : order) {
        host.release();
        story.run(ofSeconds(10));
        story.await(() -> areReady(order.subList(0, order.indexOf(host) + 1)));
      }
      assertEquals(List.of("kept"), story.client.bodies());
    }
  }

  @Test
  void soDoNodesThatStartBeforeTheManagers() {
    try (Story story = withSlowCopies(3)) {
      stop(story, story.cluster.nodes);
      stop(story, story.cluster.managers);
      List<Host> order = new ArrayList<>(everyProcess(story));
      Collections.reverse(order);
      for (Host host : order) {
        host.release();
        story.await(() -> areReady(order.subList(0, order.indexOf(host) + 1)));
      }
      assertEquals(List.of("kept"), story.client.bodies());
    }
  }

  @Test
  void theyDoNotWaitForTheMachineOfARemovedNode() {
    try (Story story = new Story(1, "fleet.nodes", 4, "fleet.racks", 4, "fleet.partitions", 12)) {
      story.stop(3, Machine::powerLoss);
      new StoryOperator(story).finish(new RemoveNode(3));
      story.run(ofSeconds(5));
      everyProcess(story).forEach(host -> host.hold(Machine::kill));

      story.start(0);

      story.await(story.cluster.nodes.get(0)::isReady);
    }
  }

  @Test
  void soDoMachinesThatEachHaveAManagerAndANode() {
    try (Story story = withSlowCopies(3)) {
      stop(story, story.cluster.nodes);
      stop(story, story.cluster.managers);

      for (int n = 0; n < 3; n++) {
        for (Host host : List.of(story.cluster.managers.get(n), story.cluster.nodes.get(n))) {
          host.release();
          story.await(host::isReady);
        }
      }

      assertEquals(List.of("kept"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withoutManagersANodeIsUnreadyBesidePeersThatHaveGoneOn(boolean cutFromThem) {
    try (Story story = withSlowCopies(3)) {
      stop(story, story.cluster.nodes.subList(0, 1));
      story.client.append("missed");
      story.cluster.managers.forEach(host -> host.hold(Machine::kill));
      if (cutFromThem) {
        story.world.cut(List.of(story.node(0)), List.of(story.node(1), story.node(2)));
      }

      story.start(0);

      assertFalse(story.world.runUntil(story.cluster.nodes.get(0)::isReady, ofSeconds(20)));
    }
  }

  @Test
  void aNodeThatIsBehindStaysUnreadyAtALeaderThatHasNotHeardItsPrimary() {
    try (Story story =
        Story.withSmallLog(
            1, "memory", "2KB", "settings.log_bytes", "8KB", "fleet.ballast", "200GB")) {
      story.await(() -> areReady(everyProcess(story)));
      int behind = story.backups().get(0);
      List<Machine> others =
          List.of(story.node(story.primary()), story.node(story.backups().get(1)));
      story.stop(behind, Machine::kill);
      for (int i = 0; i < 200; i++) {
        story.client.append("missed".repeat(50));
      }
      story.start(behind);
      story.await(() -> !story.config().learners().isEmpty());
      story.cluster.managers.forEach(host -> host.hold(Machine::kill));
      Runnable heal = story.world.cut(others, story.managers());
      story.cluster.managers.forEach(Host::release);
      story.world.after(ofSeconds(4), heal);
      assertFalse(story.world.runUntil(story.cluster.nodes.get(behind)::isReady, ofSeconds(8)));
    }
  }

  @Test
  void aNodeThatWasCutOffIsUnreadyUntilALeaderAnswers() {
    try (Story story = withSlowCopies(2, "fleet.replicas", 2)) {
      int behind = story.backups().get(0);
      story.world.cut(List.of(story.node(behind)), story.managers());
      Runnable heal = story.world.cut(List.of(story.node(0)), List.of(story.node(1)));
      story.client.append("missed");
      heal.run();

      assertFalse(story.world.runUntil(story.cluster.nodes.get(behind)::isReady, ofSeconds(20)));
    }
  }

  @Test
  void soIsOneThatLostItsPeerBeforeTheManagers() {
    try (Story story = withSlowCopies(2, "fleet.replicas", 2)) {
      Runnable heal = story.world.cut(List.of(story.node(0)), List.of(story.node(1)));
      story.run(ofSeconds(4));
      story.world.cut(List.of(story.node(0)), story.managers());
      story.run(ofSeconds(20));
      story.client.append("missed");
      assertEquals(1, story.primary());
      heal.run();

      assertFalse(story.world.runUntil(story.cluster.nodes.get(0)::isReady, ofSeconds(20)));
    }
  }

  @Test
  void soIsOneThatWasWaitingForItsPeerToStart() {
    try (Story story = withSlowCopies(2, "fleet.replicas", 2)) {
      Host first = story.cluster.nodes.get(0);
      story.cluster.nodes.forEach(host -> host.hold(Machine::kill));
      story.start(0);
      story.run(ofSeconds(10));
      story.await(first::isReady);
      story.world.cut(List.of(story.node(0)), story.managers());
      story.world.cut(List.of(story.node(0)), List.of(story.node(1)));
      story.start(1);
      story.run(ofSeconds(10));
      story.client.append("missed");

      assertFalse(story.world.runUntil(first::isReady, ofSeconds(20)));
    }
  }

  @Test
  void aLastCopyIsAnnouncedBeforeItsNodeHasMetTheManagers() {
    try (Story story = withSlowCopies(2, "fleet.replicas", 2)) {
      story.stop(0, Machine::kill);
      story.client.append("alone");
      story.cluster.managers.forEach(host -> host.hold(Machine::powerLoss));
      story.stop(1, Machine::powerLoss);
      story.start(1);
      story.run(ofSeconds(6));

      assertEquals(1, stop(story, story.cluster.nodes.subList(1, 2)));
    }
  }

  @Test
  void aLastCopyIsAnnouncedWithoutALeaderToo() {
    try (Story story = withSlowCopies(3)) {
      story.cluster.managers.forEach(host -> host.hold(Machine::kill));
      List.of(1, 2).forEach(story::wipe);
      story.run(ofSeconds(5));
      assertEquals(1, stop(story, story.cluster.nodes.subList(0, 1)));
    }
  }

  @Test
  void soDoANewClustersIfItsNodesStartTogether() {
    assertANewClusterComesUp(3);
  }

  @Test
  @ExpectedToFail(
      value = "it looks like an old cluster that is losing its disks",
      with = "^the partitions serve")
  void soDoANewClustersIfItsNodesStartOneByOneToo() {
    assertANewClusterComesUp(1);
  }

  /** The managers start one by one, under a supervisor of their own. */
  private static void assertANewClusterComesUp(int nodesAtOnce) {
    Scenario scenario = Scenario.parse("[fleet]\nnodes = 3\npartitions = 1");
    try (World world = new World(1, ScenarioHardware.of(scenario), 1)) {
      ProcessObserver processObserver =
          new ProcessObserver(
              world, scenario, Subject.inbox().service(scenario), false, null, null);
      EmulatedCluster cluster = new EmulatedCluster(world, scenario, processObserver);
      startInTurn(world, cluster.managers, 1);
      startInTurn(world, cluster.nodes, nodesAtOnce);

      assertTrue(
          world.runUntil(processObserver.checkers::allHaveStarted, ofMinutes(1)),
          "the partitions serve");
    }
  }

  private static void startInTurn(World world, List<Host> hosts, int atOnce) {
    if (!hosts.isEmpty()) {
      List<Host> first = hosts.subList(0, atOnce);
      first.forEach(Host::release);
      onceReady(
          world, first, () -> startInTurn(world, hosts.subList(atOnce, hosts.size()), atOnce));
    }
  }

  private static void onceReady(World world, List<Host> hosts, Runnable then) {
    world.after(ofMillis(500), areReady(hosts) ? then : () -> onceReady(world, hosts, then));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNodeThatStopsWithALastCopySaysSo(boolean othersAreBackEmpty) {
    try (Story story = withSlowCopies(3)) {
      List.of(1, 2).forEach(story::wipe);
      if (othersAreBackEmpty) {
        List.of(1, 2).forEach(story::start);
        story.standIn();
        story.cluster.managers.forEach(host -> host.hold(Machine::kill));
      }

      assertEquals(1, stop(story, story.cluster.nodes.subList(0, 1)));
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 0", "3, 3, 0", "3, 3, 3000", "6, 3, 0", "6, 3, 5", "9, 3, 20", "6, 2, 50"})
  void aStopOfTheWholeClusterRaisesNoAlarm(int nodes, int replicas, int gapMillis) {
    try (Story story = withSlowCopies(nodes, "fleet.replicas", replicas)) {
      assertEquals(0, stop(story, story.cluster.nodes, ofMillis(gapMillis)));
    }
  }

  private static Story withSlowCopies(int nodes, Object... keysAndValues) {
    List<Object> all = new ArrayList<>(List.of(keysAndValues));
    all.addAll(List.of("fleet.racks", Math.min(3, nodes), "fleet.nodes", nodes));
    all.addAll(List.of("fleet.partitions", 12, "fleet.ballast", "300MB"));
    Story story = new Story(1, all.toArray());
    story.client.append("kept");
    story.await(() -> areReady(everyProcess(story)));
    return story;
  }

  private static long stop(Story story, List<Host> hosts) {
    return stop(story, hosts, Duration.ZERO);
  }

  /** Gives how many said that they held a last copy. */
  private static long stop(Story story, List<Host> hosts, Duration gap) {
    for (Host host : hosts) {
      host.leave(() -> {}, () -> {});
      story.run(gap);
    }
    story.await(() -> hosts.stream().noneMatch(Host::isRunning));
    return hosts.stream().filter(host -> host.leftWithLastCopy).count();
  }

  private static void wipe(Host host) {
    host.mayHalt = true;
    host.loops.forEach(Machine::wipe);
  }

  private static boolean areReady(List<Host> hosts) {
    return hosts.stream().allMatch(Host::isReady);
  }

  private static List<Host> everyProcess(Story story) {
    return Stream.concat(story.cluster.managers.stream(), story.cluster.nodes.stream()).toList();
  }
}
