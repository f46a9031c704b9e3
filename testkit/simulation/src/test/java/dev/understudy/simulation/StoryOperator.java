package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.manager.Operator;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.operations.OperatorMessage.History;
import dev.understudy.protocol.operations.OperatorMessage.NodeStatus;
import dev.understudy.protocol.operations.OperatorMessage.Nodes;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.RecoverAll;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.protocol.operations.OperatorMessage.RecoveryOfAll;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import dev.understudy.protocol.operations.OperatorMessage.Request;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** An operator of a story's cluster, whose requests run the world until they are answered. */
final class StoryOperator {
  private final Story story;
  private final Operator operator;

  StoryOperator(Story story) {
    this(story, story.cluster.managerAddresses);
  }

  /** With a tool of that feature level. */
  StoryOperator(Story story, int buildLevel) {
    this(story, story.cluster.managerAddresses, buildLevel);
  }

  StoryOperator(Story story, List<Address> managers) {
    this(story, managers, Environment.BUILD_LEVEL);
  }

  private StoryOperator(Story story, List<Address> managers, int buildLevel) {
    this.story = story;
    Machine machine = story.world.add("operator:" + story.world.machines().size());
    machine.install(buildLevel);
    operator = new Operator(machine.start(), managers);
  }

  <R extends Reply> R ask(Request request, Class<R> expected) {
    List<Reply> replies = new ArrayList<>();
    operator.ask(request, Duration.ofSeconds(10).toNanos(), replies::add);
    story.await(() -> !replies.isEmpty());
    if (replies.get(0) instanceof Recovery offer && !offer.done()) {
      story.allowLoss(offer);
    }
    return assertInstanceOf(expected, replies.get(0), replies.get(0).toString());
  }

  /** Does not wait for the answer. */
  void send(Request request) {
    operator.ask(request, Duration.ofSeconds(10).toNanos(), reply -> {});
  }

  Status status() {
    return ask(new OperatorMessage.AskStatus(), Status.class);
  }

  List<NodeStatus> nodes() {
    return ask(new OperatorMessage.AskNodes(0, null, 1000), Nodes.class).nodes();
  }

  /** The subjects of the events of one kind, newest first. */
  List<Integer> subjectsOf(Event.Kind kind) {
    return ask(new OperatorMessage.AskHistory(Long.MAX_VALUE, 1000), History.class)
        .events()
        .stream()
        .filter(event -> event.kind() == kind)
        .map(Event::subject)
        .toList();
  }

  void writeOff(int node) {
    story.expectWriteOff(node);
    finish(new OperatorMessage.WriteOff(List.of(node), List.of(), false, true));
  }

  /** Requires that the user's partition waits, and accepts a dry run. Gives that dry run. */
  Recovery recover() {
    story.assertWaits(Duration.ofSeconds(10));
    int partition = story.config().partition();
    Recovery offer = ask(new Recover(partition, 0), Recovery.class);
    assertTrue(ask(new Recover(partition, offer.version()), Recovery.class).done());
    return offer;
  }

  /** The same for every partition. */
  RecoveryOfAll recoverAll() {
    story.assertWaits(Duration.ofSeconds(10));
    RecoveryOfAll offer = ask(new RecoverAll(0), RecoveryOfAll.class);
    offer.sample().forEach(story::allowLoss);
    assertEquals(
        status().partitions(),
        ask(new RecoverAll(offer.version()), RecoveryOfAll.class).recovered());
    return offer;
  }

  /** Repeats a command until it is done. */
  void finish(Request command) {
    awaitStatus(unused -> ask(command, Progress.class).done());
  }

  void awaitStatus(Predicate<Status> condition) {
    for (int tries = 0; !condition.test(status()); tries++) {
      assertTrue(tries < 200, () -> "still waiting, with " + status());
      story.run(Duration.ofMillis(200));
    }
  }

  /** Requires that a warning of {@code status} has that text within P4's limit. */
  void awaitAdvice(String text) {
    long deadline = story.world.nanos() + Story.LIMIT.toNanos();
    while (status().warnings().stream().noneMatch(each -> each.contains(text))) {
      assertTrue(story.world.nanos() < deadline, () -> "it only says " + status().warnings());
      story.run(Duration.ofMillis(200));
    }
  }

  void awaitWhole() {
    awaitStatus(status -> status.serving() == status.partitions() && status.underReplicated() == 0);
  }
}
