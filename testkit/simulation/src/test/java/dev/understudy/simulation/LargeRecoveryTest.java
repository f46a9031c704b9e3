package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import dev.understudy.emulator.Machine;
import dev.understudy.manager.Operator;
import dev.understudy.protocol.operations.OperatorMessage.RecoverAll;
import dev.understudy.protocol.operations.OperatorMessage.RecoveryOfAll;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * After a blackout, a quarter of the nodes stays down. A large fleet is tried with {@code
 * -Drecovery.nodes=100 -Drecovery.partitions=300000}.
 */
class LargeRecoveryTest {
  private static final int NODES = Integer.getInteger("recovery.nodes", 8);
  private static final int PARTITIONS = Integer.getInteger("recovery.partitions", 1500);
  private static final Duration COMMANDS_PATIENCE = ofSeconds(40);

  @Test
  void oneRoundLosesNothingAndLeavesTheOtherPartitionsServing() {
    try (Story story =
        Story.withoutEvents(
            1, "fleet.nodes", NODES, "fleet.racks", NODES / 2, "fleet.partitions", PARTITIONS)) {
      List<String> users = IntStream.range(0, 1000).mapToObj(user -> "u" + user).toList();
      assertAppends(story, users, 1);
      // The first machine only loses its process, so its partitions go on.
      story.stop(0, Machine::kill);
      IntStream.range(1, NODES).forEach(node -> story.stop(node, Machine::powerLoss));
      IntStream.range(0, NODES).filter(LargeRecoveryTest::returns).forEach(story::start);
      List<String> kept =
          users.stream()
              .filter(
                  user -> story.config(user).nodes().stream().anyMatch(LargeRecoveryTest::returns))
              .toList();
      List<String> served = kept.stream().filter(user -> story.config(user).names(0)).toList();
      assertFalse(served.isEmpty());
      long withoutACopy =
          story
              .configs()
              .filter(each -> each.nodes().stream().noneMatch(LargeRecoveryTest::returns))
              .count();
      story.run(Story.LIMIT);

      RecoveryOfAll offer = ask(story, 0, () -> assertAppends(story, served, 2));
      assertEquals(withoutACopy, offer.empty());
      story.allowLossOfWhatIsNotOn(LargeRecoveryTest::returns);
      RecoveryOfAll done = ask(story, offer.version(), () -> assertAppends(story, served, 3));

      assertEquals(offer.remaining(), done.recovered());
      assertAppends(story, kept.stream().filter(user -> !served.contains(user)).toList(), 2);
      assertEquals(0, new StoryOperator(story).status().unavailable());
    }
  }

  private static boolean returns(int node) {
    return node % 4 != 3;
  }

  private static void assertAppends(Story story, List<String> users, long expectedId) {
    users.stream()
        .map(user -> story.client.send("append", user, "saved"))
        .toList()
        .forEach(write -> assertEquals(expectedId, write.result()));
  }

  private static RecoveryOfAll ask(Story story, long version, Runnable meanwhile) {
    long deadline = story.world.nanos() + COMMANDS_PATIENCE.toNanos();
    List<Reply> replies = new ArrayList<>();
    new Operator(story.world.add("recover:" + version).start(), story.cluster.managerAddresses)
        .ask(new RecoverAll(version), COMMANDS_PATIENCE.toNanos(), replies::add);
    story.run(Duration.ofMillis(PARTITIONS / 50));
    meanwhile.run();
    story.world.runUntil(
        () -> !replies.isEmpty(), Duration.ofNanos(deadline - story.world.nanos()));
    assertFalse(replies.isEmpty(), "no answer came in time");
    return assertInstanceOf(RecoveryOfAll.class, replies.get(0));
  }
}
