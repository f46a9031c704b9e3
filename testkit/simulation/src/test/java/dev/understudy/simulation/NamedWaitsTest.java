package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.sent;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Proposal;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import dev.understudy.protocol.report.ReportMessage.Propose;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code status} names each wait that needs an operator, and its advice ends that wait. */
class NamedWaitsTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWitnessIsCutFromItsPeersAfterABlackout(boolean isMended) {
    try (Story story = new Story(1)) {
      story.client.append("before");
      story.cluster.nodes.forEach(host -> host.hold(Machine::powerLoss));
      story.world.cut(List.of(story.node(0)), story.nodes());
      story.cluster.nodes.forEach(Host::release);
      story.assertWaits(Story.LIMIT);

      assertSteadilyTold(story, "mend the network");
      if (isMended) {
        story.world.heal();
      } else {
        story.stop(0, Machine::kill);
        new StoryOperator(story).recover();
      }
      assertEquals(List.of("before"), story.client.bodies());
      assertIsAvailable(story);
    }
  }

  /** Writes wait for the proposed member, and the managers may neither admit nor refuse it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLearnerDiesAsItIsProposedAndTheManagersReboot(boolean returns) {
    try (Story story = new Story(1, "fleet.nodes", 4, "settings.copy_delay", "1s")) {
      story.client.append("before");
      story.stop(story.backups().get(0), Machine::kill);
      story.await(() -> !story.config().learners().isEmpty());
      int learner = story.config().learners().get(0).node();
      story.awaitEvent(
          sent(Propose.class, asked -> asked.proposal().kind() == Proposal.Kind.MEMBERS));
      story.cluster.managers.forEach(host -> host.hold(Machine::powerLoss));
      story.stop(learner, Machine::powerLoss);
      story.cluster.managers.forEach(Host::release);
      StoryClient.Pending write = story.client.sendAppend("after");
      story.run(Story.LIMIT);
      assertEquals(null, write.outcome);

      assertSteadilyTold(story, "waiting for node:" + learner);
      if (returns) {
        story.start(learner);
      } else {
        new StoryOperator(story).recover();
      }
      assertEquals(2L, write.result());
      assertIsAvailable(story);
    }
  }

  private static void assertSteadilyTold(Story story, String advice) {
    StoryOperator operator = new StoryOperator(story);
    for (int look = 0; look < 20; look++) {
      Status status = operator.status();
      assertEquals(1, status.unavailable(), status.warnings().toString());
      assertTrue(status.warnings().get(0).contains(advice), status.warnings().toString());
      story.run(Duration.ofMillis(300));
    }
  }

  private static void assertIsAvailable(Story story) {
    story.run(ofSeconds(2));
    assertEquals(0, new StoryOperator(story).status().unavailable());
  }
}
