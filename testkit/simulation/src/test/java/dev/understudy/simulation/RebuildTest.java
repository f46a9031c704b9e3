package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.decided;
import static dev.understudy.simulation.Seen.logged;
import static dev.understudy.simulation.Seen.sent;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.env.Environment.Level;
import dev.understudy.manager.Operator;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Proposal;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage.AddManager;
import dev.understudy.protocol.operations.OperatorMessage.AskStatus;
import dev.understudy.protocol.operations.OperatorMessage.Drain;
import dev.understudy.protocol.operations.OperatorMessage.Leaderless;
import dev.understudy.protocol.operations.OperatorMessage.NodeStatus;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.RebuildManagers;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.RemoveManager;
import dev.understudy.protocol.operations.OperatorMessage.RemoveNode;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import dev.understudy.protocol.operations.OperatorMessage.WriteOff;
import dev.understudy.protocol.report.ReportMessage.Propose;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Managers that have lost their disks are made again from what the nodes store. */
class RebuildTest {
  /** With all three gone, the managers first create a cluster of their own. */
  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "3, false", "3, true"})
  void theClusterComesBackWithItsDataAndItsRacks(int wiped, boolean nodesReboot) {
    try (Story story = new Story(1, "fleet.nodes", 6L, "fleet.racks", 3L, "fleet.partitions", 8L)) {
      story.client.append("before");
      StoryOperator operator = new StoryOperator(story);
      List<String> places = places(operator);
      wipeManagers(story, wiped);
      for (int node = 0; nodesReboot && node < 6; node++) {
        story.cluster.nodes.get(node).mayHalt = true;
        story.stop(node, Machine::powerLoss);
        story.start(node);
      }
      story.run(ofSeconds(3));
      Command command = new Command(story);
      assertTrue(command.run(false).startsWith("would "));
      String outcome = command.run(true);
      assertTrue(outcome.startsWith("the managers are rebuilt, and 3 of them vote"), outcome);
      boolean mayHaveMissedARecovery = wiped == 3 || nodesReboot;
      assertEquals(
          mayHaveMissedARecovery, outcome.contains("8 partitions wait for `understudy recover`"));
      if (mayHaveMissedARecovery) {
        operator.recoverAll();
      }
      operator.awaitWhole();
      assertEquals(places, places(operator));
      story.cluster.managers.get(story.cluster.managerLeader()).hold(Machine::powerLoss);
      story.stop(story.primary(), Machine::powerLoss);
      story.client.append("after");
      assertEquals(List.of("before", "after"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aManagerThatMissedTheRebuildIsSeatedWhenItReturns(boolean othersRestart) {
    try (Story story = new Story(1)) {
      story.client.append("before");
      wipeManagers(story, 3);
      story.run(ofSeconds(3));
      story.cluster.managers.get(2).hold(Machine::wipe);
      story.run(ofSeconds(3));
      new Command(story).run(true);
      new StoryOperator(story).recover();
      for (int id = 0; othersRestart && id < 2; id++) {
        story.cluster.managers.get(id).hold(Machine::kill);
        story.cluster.managers.get(id).release();
        story.run(ofSeconds(3));
      }
      story.cluster.managers.get(2).release();
      story.run(ofSeconds(15));
      story.cluster.managers.get(story.cluster.managerLeader()).hold(Machine::kill);
      story.stop(story.primary(), Machine::kill);
      assertEquals(2L, story.client.append("after"));
    }
  }

  /** The nodes dial the blank managers before those create a cluster, and stay connected. */
  @Test
  void managersThatWereRebuiltAreRebuiltAgain() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      Command command = new Command(story);
      for (int round = 0; round < 2; round++) {
        story.cluster.managers.forEach(manager -> manager.hold(Machine::wipe));
        for (Host manager : story.cluster.managers) {
          manager.release();
          story.run(ofSeconds(6));
        }
        command.run(true);
        story.run(ofSeconds(2));
      }
      new StoryOperator(story).recover();
      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  /** With two nodes away, the third goes on with a log keeper, whose disk is among the wiped. */
  @ParameterizedTest
  @CsvSource({"2, 1", "2, 2", "3, 1", "3, 2"})
  void aStaleCopyDoesNotPassForTheLatest(int wipedManagers, int staleNodes) {
    try (Story story = new Story(1)) {
      story.client.append("kept");
      List<Integer> stale = story.backups().subList(0, staleNodes);
      stale.forEach(node -> story.stop(node, Machine::powerLoss));
      story.client.append("gone");
      story.run(ofSeconds(3));
      List<Integer> members =
          story.config().members().stream()
              .filter(each -> !each.isLogKeeper())
              .map(Member::node)
              .toList();
      wipeManagers(story, wipedManagers);
      members.forEach(story::wipe);
      Command command = new Command(story);
      command.startAndInterrupt();
      members.forEach(story::start);
      stale.forEach(story::start);
      command.run(true);
      story.assertWaits(ofSeconds(10));
      recover(new StoryOperator(story));
      assertEquals(List.of("kept"), story.client.bodies());
    }
  }

  private static void recover(StoryOperator operator) {
    String status = operator.status().toString();
    assertTrue(status.contains("the managers were rebuilt"), status);
    operator.recover();
  }

  @Test
  void aWorkingGroupIsLeftAlone() {
    try (Story story = new Story(1)) {
      StoryOperator operator = new StoryOperator(story);
      RebuildManagers order = new RebuildManagers(story.cluster.managerAddresses, true);
      operator.ask(order, Progress.class);
      story.run(ofSeconds(1));
      assertTrue(operator.ask(order, Refused.class).reason().contains("have a leader"));
    }
  }

  /** The node that is left stores a configuration that names none of the present members. */
  @Test
  void itWaitsForNodesThatOnlyTheCharterNames() {
    try (Story story = new Story(1, "fleet.nodes", 6L)) {
      List<Integer> first = story.config().nodes();
      StoryOperator operator = new StoryOperator(story);
      for (int node : first) {
        story.stop(node, Machine::powerLoss);
        operator.finish(new Drain(node));
      }
      story.client.append("on the others");
      List<Integer> second = story.config().nodes();
      wipeManagers(story, 3);
      second.forEach(node -> story.stop(node, Machine::powerLoss));
      first.forEach(node -> story.cluster.nodes.get(node).mayHalt = true);
      story.run(ofSeconds(1));
      new Command(story).startAndInterrupt();
      story.run(ofSeconds(2));
      first.forEach(story::start);
      story.run(ofSeconds(20));
      Leaderless wait = operator.ask(new AskStatus(), Leaderless.class);
      assertEquals(second.stream().sorted().toList(), wait.awaitedMachines());
      second.forEach(story::start);
      operator.recover();
      assertEquals(List.of("on the others"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNodeThatIsWrittenOffMayReturn(boolean byName) {
    try (Story story = new Story(1)) {
      story.client.append("before");
      int absent = story.primary();
      wipeManagers(story, 2);
      story.node(absent).isolate();
      story.expectWriteOff(absent);
      new Command(story).startAndInterrupt();
      StoryOperator operator = new StoryOperator(story);
      Leaderless wait = operator.ask(new AskStatus(), Leaderless.class);
      assertTrue(wait.explanation().contains("write-off node:" + absent), wait.explanation());
      List<Integer> named = byName ? List.of(absent) : List.of();
      operator.ask(new WriteOff(named, List.of(), !byName, true), Progress.class);
      story.assertWaits(ofSeconds(5));
      recover(operator);
      story.client.append("after");
      story.node(absent).rejoin();
      story.awaitWhole(3);
      assertEquals(List.of("before", "after"), story.client.bodies());
    }
  }

  @Test
  void theOldGroupIsRefusedByTheNodesAndThenJoinsTheNew() {
    try (Story story = new Story(1)) {
      int minority = (story.cluster.managerLeader() + 1) % 3;
      Machine alone = story.managers().get(minority);
      List<Machine> old = story.managers().stream().filter(each -> each != alone).toList();
      Runnable mendManagers = story.world.cut(old, List.of(alone));
      Runnable mendNodes = story.world.cut(old, story.nodes());
      story.cluster.managers.forEach(manager -> manager.mayHalt = true);
      new Command(story, List.of(alone.address())).run(true);
      story.client.append("rebuilt");
      long version = story.config().version();
      mendNodes.run();
      story.awaitEvent(logged(Level.WARN, "which is from before a rebuild"));
      story.run(ofSeconds(5));
      assertEquals(version, story.config().version());
      mendManagers.run();
      new StoryOperator(story)
          .awaitStatus(status -> status.managers().stream().allMatch(each -> each.voter()));
      story.stop(story.primary(), Machine::powerLoss);
      assertEquals(List.of("rebuilt"), story.client.bodies());
    }
  }

  @Test
  void theOldGroupGetsNoPartitionBackThroughANodeThatWasWrittenOff() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      int absent = story.primary();
      List<Machine> rest = story.backups().stream().map(story::node).toList();
      Machine alone = story.managers().get((story.cluster.managerLeader() + 1) % 3);
      List<Machine> old = story.managers().stream().filter(each -> each != alone).toList();
      story.leaveTheModel();
      story.world.cut(old, List.of(alone, rest.get(0), rest.get(1), story.client.machine));
      story.world.cut(List.of(story.node(absent)), List.of(alone, story.client.machine));
      Runnable mendNodes = story.world.cut(List.of(story.node(absent)), rest);
      old.forEach(Machine::pause);
      story.run(ofSeconds(5));
      new Command(story, List.of(alone.address())).startAndInterrupt();
      story.run(ofSeconds(5));
      StoryOperator operator = new StoryOperator(story, List.of(alone.address()));
      operator.ask(new WriteOff(List.of(absent), List.of(), false, true), Progress.class);
      story.run(ofSeconds(15));
      recover(operator);
      story.client.append("after");
      old.forEach(Machine::resume);
      mendNodes.run();
      story.run(ofSeconds(10));
      mendNodes = story.world.cut(List.of(story.node(absent)), rest);
      story.run(ofSeconds(5));
      mendNodes.run();
      story.stop(absent, Machine::kill);
      story.start(absent);
      story.run(ofSeconds(10));

      assertEquals(List.of("before", "after"), story.client.bodies());
      assertEquals(0, story.count(logged(Level.ALARM, "adopted a version")));
      assertTrue(
          story.count(logged(Level.WARN, "from before a rebuild").on(story.node(absent))) > 0);
    }
  }

  /** The connection of its earlier boot stays open on the manager's side. */
  @Test
  void aNodeThatRebootsDuringItIsAskedAgain() {
    try (Story story = new Story(1, "fleet.managers", 4)) {
      rebootANodeDuringARebuild(story);
      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  /** Two managers of three could have decided on a recovery that the third has missed. */
  @Test
  void ifMostManagersWereLostRecoverThenReturnsAllData() {
    try (Story story = new Story(1)) {
      rebootANodeDuringARebuild(story);
      assertRecoverReturnsAllData(story);
    }
  }

  static void assertRecoverReturnsAllData(Story story) {
    StoryOperator operator = new StoryOperator(story);
    operator.awaitAdvice("the managers were rebuilt");
    operator.recover();
    story.client.append("after");
    assertEquals(List.of("before", "after"), story.client.bodies());
  }

  private static void rebootANodeDuringARebuild(Story story) {
    story.client.append("before");
    wipeManagers(story, 2);
    story.node(0).pause();
    new Command(story).startAndInterrupt();
    story.node(0).isolate();
    story.stop(0, Machine::powerLoss);
    story.run(ofSeconds(28));
    story.node(0).rejoin();
    story.start(0);
    story.run(ofSeconds(4));
    assertEquals(2, story.count(decided(Event.Kind.LAID_OUT)));
  }

  @Test
  void twoManagersThatAreBothOrderedToAgreeOnOne() {
    try (Story story = new Story(1, "fleet.managers", 5)) {
      story.client.append("before");
      wipeManagers(story, 3);
      story.run(ofSeconds(3));
      story.nodes().forEach(node -> node.drive().slow(ofMillis(200)));
      Runnable mend =
          story.world.cut(story.managers().subList(3, 4), story.managers().subList(4, 5));
      Environment env = story.world.add("two commands").start();
      for (Address manager : story.cluster.managerAddresses.subList(3, 5)) {
        RebuildManagers order = new RebuildManagers(story.cluster.managerAddresses, true);
        new Operator(env, List.of(manager)).ask(order, ofSeconds(1).toNanos(), reply -> {});
      }
      story.run(ofSeconds(3));
      mend.run();
      story.awaitEvent(decided(Event.Kind.LAID_OUT));
      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  /** The one node that is left was down when it joined. */
  @Test
  void aNodeThatOnlyLostDisksKnewOfKeepsItsCopyForRecover() {
    try (Story story = new Story(1, "fleet.replicas", 2)) {
      int wiped = story.primary();
      int stale = story.backups().get(0);
      int unknown = 3 - wiped - stale;
      story.cluster.nodes.get(unknown).mayHalt = true;
      StoryOperator operator = new StoryOperator(story);
      operator.finish(new Drain(unknown));
      operator.finish(new RemoveNode(unknown));
      story.wipe(unknown);
      story.run(ofSeconds(5));
      story.stop(stale, Machine::powerLoss);
      story.start(unknown);
      story.client.append("on the newcomer");
      story.awaitWhole(2);
      story.stop(unknown, Machine::powerLoss);
      story.wipe(wiped);
      wipeManagers(story, 3);
      Command command = new Command(story);
      command.startAndInterrupt();
      List.of(stale, wiped).forEach(story::start);
      command.run(true);
      story.start(unknown);
      story.run(ofSeconds(3));
      recover(operator);
      assertEquals(List.of("on the newcomer"), story.client.bodies());
    }
  }

  @Test
  void aNodeThatKnowsOnlyBlankManagersLearnsOfTheOneThatAsks() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      StoryOperator operator = new StoryOperator(story);
      int late = story.cluster.managerLeader() == 0 ? 1 : 0;
      operator.finish(new RemoveManager(late));
      story.cluster.managers.get(late).hold(Machine::wipe);
      story.run(ofSeconds(5));
      Runnable mend = story.world.cut(List.of(story.node(0)), story.managers());
      story.cluster.managers.get(late).release();
      operator.finish(new AddManager(late, story.cluster.managerAddresses.get(late)));
      List<Host> others = new ArrayList<>(story.cluster.managers);
      others.remove(late);
      others.forEach(manager -> manager.hold(Machine::wipe));
      others.forEach(Host::release);
      mend.run();
      new Command(story).run(true);
      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  @Test
  void itBeginsAgainIfTheNewGroupLosesADiskBeforeItIsComplete() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      wipeManagers(story, 2);
      story.run(ofSeconds(1));
      story.managers().get(0).drive().stall(true);
      Command command = new Command(story);
      while (story.count(decided(Event.Kind.LAID_OUT)) < 2) {
        assertFalse(command.ask(true).done());
      }
      story.run(ofSeconds(1));
      wipeManagers(story, 2);
      story.managers().get(0).drive().stall(false);
      command.run(true);
      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  /** The primary never stores the answer to its proposal, and the others go on without it. */
  @Test
  void aLearnerThatIsGoneMayHaveBecomeAMember() {
    try (Story story = new Story(1, "fleet.replicas", 2, "fleet.nodes", 4)) {
      story.client.append("kept");
      story.run(ofSeconds(1));
      Host outdated = story.cluster.managers.get(2);
      outdated.hold(Machine::kill);
      story.run(ofSeconds(3));
      List<Integer> first = story.config().nodes();
      int primary = story.primary();
      story.stop(story.backups().get(0), Machine::powerLoss);
      story.awaitEvent(
          sent(Propose.class, asked -> asked.proposal().kind() == Proposal.Kind.MEMBERS));
      story.node(primary).drive().stall(true);
      story.run(ofMillis(300));
      story.stop(primary, Machine::powerLoss);
      story.node(primary).drive().stall(false);
      story.client.append("gone");
      story.run(ofSeconds(2));
      List<Integer> last = story.config().members().stream().map(Member::node).toList();
      last.forEach(story::wipe);
      wipeManagers(story, 2);
      outdated.release();
      Command command = new Command(story);
      command.startAndInterrupt();
      first.forEach(story::start);
      last.forEach(story::start);
      command.run(true);
      story.assertWaits(ofSeconds(5));
      recover(new StoryOperator(story));
      assertEquals(List.of("kept"), story.client.bodies());
    }
  }

  static void wipeManagers(Story story, int count) {
    List<Host> wiped = story.cluster.managers.subList(0, count);
    wiped.forEach(manager -> manager.hold(Machine::wipe));
    wiped.forEach(Host::release);
  }

  /** The command, which makes a new client for each repeat. */
  static final class Command {
    private final Story story;
    private final Environment env;
    private final List<Address> reached;

    Command(Story story) {
      this(story, story.cluster.managerAddresses);
    }

    Command(Story story, List<Address> reached) {
      this.story = story;
      this.env = story.world.add("command:" + story.world.machines().size()).start();
      this.reached = reached;
    }

    void startAndInterrupt() {
      for (int repeat = 0; repeat < 3; repeat++) {
        assertFalse(ask(true).done());
      }
    }

    String run(boolean confirmed) {
      return IntStream.range(0, 30)
          .mapToObj(repeat -> ask(confirmed))
          .filter(Progress::done)
          .findFirst()
          .orElseThrow()
          .text();
    }

    /** Repeats it until it is done or refused. */
    Reply end(boolean confirmed) {
      Reply last = send(confirmed);
      for (int repeat = 0; last instanceof Progress progress && !progress.done(); repeat++) {
        assertTrue(repeat < 30, progress.text());
        last = send(confirmed);
      }
      return last;
    }

    /** Gives the order once. */
    void order() {
      assertFalse(ask(true).done());
    }

    private Progress ask(boolean confirmed) {
      Reply reply = send(confirmed);
      return assertInstanceOf(Progress.class, reply, reply.toString());
    }

    private Reply send(boolean confirmed) {
      story.run(ofMillis(500));
      List<Reply> replies = new ArrayList<>();
      RebuildManagers request = new RebuildManagers(story.cluster.managerAddresses, confirmed);
      new Operator(env, reached).ask(request, ofSeconds(10).toNanos(), replies::add);
      story.await(() -> !replies.isEmpty());
      return replies.get(0);
    }
  }

  private static List<String> places(StoryOperator operator) {
    List<NodeStatus> nodes = operator.nodes();
    return nodes.stream().map(node -> node.address() + " in rack " + node.rack()).toList();
  }
}
