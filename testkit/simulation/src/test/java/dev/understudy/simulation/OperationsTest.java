package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.copyReceived;
import static dev.understudy.simulation.Seen.received;
import static dev.understudy.simulation.Seen.sent;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.manager.Operator;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.Drain;
import dev.understudy.protocol.operations.OperatorMessage.NodeStatus;
import dev.understudy.protocol.operations.OperatorMessage.Nodes;
import dev.understudy.protocol.operations.OperatorMessage.PartitionStatus;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The operator's commands, on emulated clusters. */
class OperationsTest {
  private static Story sixNodes() {
    return new Story(1, "fleet.nodes", 6, "fleet.racks", 3, "fleet.partitions", 24);
  }

  @Test
  void theStatusFollowsAFailureAndItsRepair() {
    try (Story story = sixNodes()) {
      StoryOperator operator = new StoryOperator(story);
      assertEquals(24, operator.status().serving());
      int primary = story.primary();
      PartitionStatus where =
          operator.ask(new OperatorMessage.AskKey(Story.USER), PartitionStatus.class);
      assertEquals(primary, where.primary());
      assertEquals(story.backups(), where.backups());

      story.stop(primary, Machine::kill);
      operator.awaitStatus(status -> status.underReplicated() == 12 && status.serving() == 24);
      assertEquals("down", operator.nodes().get(primary).state());
      assertEquals(List.of(primary), operator.subjectsOf(Event.Kind.NODE_DEAD));
      story.start(primary);
      operator.awaitWhole();
      assertEquals(0, story.count(copyReceived()));
    }
  }

  @Test
  void aNewLeaderDoesNotCountEarlierCopiesAgain() {
    try (Story story = sixNodes()) {
      StoryOperator operator = new StoryOperator(story);
      story.client.append("state");
      int node = story.primary();
      story.wipe(node);
      story.start(node);
      operator.awaitStatus(status -> status.fullCopies() > 0);
      operator.awaitWhole();
      story.run(Duration.ofSeconds(2));
      assertEquals(story.count(copyReceived()), operator.status().fullCopies());
      story.cluster.managers.get(story.cluster.managerLeader()).hold(Machine::kill);
      operator.awaitWhole();
      assertEquals(0, operator.status().fullCopies());
    }
  }

  @Test
  void removingTheLeadingManagerIsNeverRefused() {
    try (Story story = sixNodes()) {
      StoryOperator operator = new StoryOperator(story);
      int leader = story.cluster.managerLeader();
      operator.finish(new OperatorMessage.RemoveManager(leader));
      assertTrue(operator.status().managers().stream().noneMatch(seat -> seat.id() == leader));
    }
  }

  @Test
  void nodesComeInPages() {
    try (Story story = sixNodes()) {
      StoryOperator operator = new StoryOperator(story);
      Nodes first = operator.ask(new OperatorMessage.AskNodes(0, null, 4), Nodes.class);
      Nodes rest =
          operator.ask(new OperatorMessage.AskNodes(first.nextNode(), null, 4), Nodes.class);
      assertEquals(List.of(4, 5), rest.nodes().stream().map(NodeStatus::node).toList());
      assertEquals(NodeIds.NONE, rest.nextNode());
    }
  }

  @Test
  void aDrainGoesOnWhenItsOperatorAndTheLeaderAreGone() {
    try (Story story = sixNodes()) {
      StoryOperator operator = new StoryOperator(story);
      story.client.append("before");
      int node = story.primary();
      assertFalse(operator.ask(new OperatorMessage.Drain(node), Progress.class).done());
      story.cluster.managers.get(story.cluster.managerLeader()).hold(Machine::powerLoss);

      operator.awaitStatus(status -> operator.nodes().get(node).state().equals("drained"));
      assertEquals(0, operator.status().underReplicated());
      assertEquals(List.of("before"), story.client.bodies());
      operator.finish(new OperatorMessage.Undrain(node));
      operator.awaitStatus(status -> operator.nodes().get(node).replicas() >= 11);
    }
  }

  @Test
  void aCommandThatArrivesAfterItsSenderGaveUpDoesNothing() {
    try (Story story = new Story(1, "fleet.nodes", 4, "fleet.managers", 1)) {
      Machine leader = story.managers().get(story.cluster.managerLeader());
      Machine desk = story.world.add("desk");
      Operator impatient = new Operator(desk.start(), List.of(leader.address()));
      List<OperatorMessage.Reply> replies = new ArrayList<>();
      impatient.ask(new OperatorMessage.Drain(0), 1, replies::add);
      story.awaitEvent(sent(Drain.class));
      leader.pause();
      story.await(() -> !replies.isEmpty());
      leader.resume();
      story.awaitEvent(received(Drain.class));
      story.run(Duration.ofSeconds(1));
      assertEquals("up", new StoryOperator(story).nodes().get(0).state());
    }
  }

  @Test
  void aLastAttemptThatTheDeadlineCutsShortDoesNotHideWhyTheOthersFailed() {
    try (Story story = new Story(1, "fleet.managers", 1)) {
      Machine leader = story.managers().get(story.cluster.managerLeader());
      long anotherCluster = 42;
      Operator stranger =
          new Operator(story.world.add("desk").start(), List.of(leader.address()), anotherCluster);
      List<OperatorMessage.Reply> replies = new ArrayList<>();
      stranger.ask(new OperatorMessage.Drain(0), 1, replies::add);
      stranger.ask(new OperatorMessage.Drain(0), Duration.ofMillis(500).toNanos(), replies::add);
      story.run(Duration.ofMillis(300));
      leader.pause();
      story.await(() -> replies.size() == 2);
      leader.resume();
      assertEquals(replies.get(0), replies.get(1));
    }
  }

  @Test
  void aDeadNodeIsRemovedWithoutTheCopyDelay() {
    try (Story story = sixNodes()) {
      StoryOperator operator = new StoryOperator(story);
      story.client.append("before");
      int node = story.primary();
      story.stop(node, Machine::powerLoss);
      operator.finish(new OperatorMessage.RemoveNode(node));
      assertEquals(5, operator.status().nodes());
      assertEquals(0, operator.status().underReplicated());
      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  @Test
  void aRemovedNodeJoinsAgainOnlyOnAnEmptyDirectory() {
    try (Story story = sixNodes()) {
      StoryOperator operator = new StoryOperator(story);
      int node = story.primary();
      story.cluster.nodes.get(node).mayHalt = true;
      operator.finish(new OperatorMessage.RemoveNode(node));
      story.stop(node, Machine::kill);
      story.start(node);
      story.run(Duration.ofSeconds(10));
      assertEquals(5, operator.status().nodes());

      story.wipe(node);
      story.start(node);
      operator.awaitStatus(status -> status.nodes() == 6);
    }
  }

  @Test
  void aRemovedDirectoryStaysRefusedOnceItsNumberIsUsedAgain() {
    try (Story story = sixNodes()) {
      StoryOperator operator = new StoryOperator(story);
      int node = story.primary();
      story.cluster.nodes.get(node).mayHalt = true;
      operator.finish(new OperatorMessage.RemoveNode(node));
      var removed = story.image(node);
      story.wipe(node);
      story.start(node);
      operator.awaitStatus(status -> status.nodes() == 6);

      story.rollBack(node, removed);
      story.start(node);
      story.run(Duration.ofSeconds(10));

      assertEquals(List.of(), operator.subjectsOf(Event.Kind.DISK_REPLACED));
    }
  }

  /** In one of these phases the node's routine report meets the commit of its removal. */
  @ParameterizedTest
  @ValueSource(ints = {0, 150, 300, 450, 600, 750, 900})
  void aNodeThatCallsDuringItsRemovalDoesNotJoinAgain(int phaseMillis) {
    try (Story story = sixNodes()) {
      StoryOperator operator = new StoryOperator(story);
      int node = story.primary();
      operator.finish(new OperatorMessage.Drain(node));
      story.managers().forEach(manager -> manager.drive().slow(Duration.ofMillis(200)));
      story.run(Duration.ofMillis(2000 + phaseMillis));
      story.cluster.nodes.get(node).mayHalt = true;
      assertTrue(operator.ask(new OperatorMessage.RemoveNode(node), Progress.class).done());
      story.stop(node, Machine::kill);
      story.run(Duration.ofSeconds(6));
      assertEquals(5, operator.status().nodes());
    }
  }

  @Test
  void commandsThatCannotWorkAreRefusedWithTheReason() {
    try (Story story = new Story(1)) {
      StoryOperator operator = new StoryOperator(story);
      assertRefused(operator, new OperatorMessage.Drain(0), "2 machines for 3 replicas");
      assertRefused(operator, new OperatorMessage.Drain(9), "no node:9");
      assertRefused(operator, new OperatorMessage.AskPartition(1), "from 0 to 0");
      assertRefused(operator, new OperatorMessage.Recover(0, 0), "has a live primary");
    }
  }

  @Test
  void aForcedRecoverySaysWhatIsLostAndChangesNothingUntilThatIsAccepted() {
    try (Story story = new Story(1)) {
      StoryOperator operator = new StoryOperator(story);
      story.client.append("kept");
      int stale = story.backups().get(0);
      story.stop(stale, Machine::powerLoss);
      story.client.append("lost");
      story.config().members().forEach(member -> story.wipe(member.node()));
      IntStream.range(0, 3).forEach(story::start);
      story.run(Story.LIMIT);
      assertEquals(1, operator.status().unavailable());

      long before = story.config().version();
      Recovery plan = operator.ask(new OperatorMessage.Recover(0, 0), Recovery.class);
      assertEquals(stale, plan.source());
      assertTrue(plan.loss().contains("ends at entry 2"), plan.loss());
      assertRefused(operator, new OperatorMessage.Recover(0, plan.version() - 1), "has changed");
      assertEquals(before, story.config().version());

      assertTrue(
          operator.ask(new OperatorMessage.Recover(0, plan.version()), Recovery.class).done());
      assertEquals(List.of("kept"), story.client.bodies());
      operator.awaitWhole();
      assertEquals(2, story.client.append("new"));
    }
  }

  @Test
  void aPartitionWithNoCopyAtAllCanBeForcedToStartEmpty() {
    try (Story story = new Story(1)) {
      StoryOperator operator = new StoryOperator(story);
      story.client.append("lost");
      IntStream.range(0, 3).forEach(story::wipe);
      IntStream.range(0, 3).forEach(story::start);
      story.run(Duration.ofSeconds(6));
      Recovery plan = operator.ask(new OperatorMessage.Recover(0, 0), Recovery.class);
      assertTrue(plan.loss().contains("EMPTY"), plan.loss());
      operator.ask(new OperatorMessage.Recover(0, plan.version()), Recovery.class);
      assertEquals(List.of(), story.client.bodies());
      operator.awaitWhole();
    }
  }

  private static void assertRefused(StoryOperator operator, Request request, String words) {
    String reason = operator.ask(request, Refused.class).reason();
    assertTrue(reason.contains(words), reason);
  }
}
