package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.operations.Event;
import dev.understudy.workload.scenario.Scenario;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RebuildBesideAnEmptyLearnerTest {
  @Test
  void anIntactLearnerIsNotCountedAsLost() {
    long seed = 1_200_032_932;
    Scenario scenario = Drawn.by(seed);
    assertEquals(
        List.of(), new Simulation(scenario, Subject.inbox(), seed).run().report().violations());
  }

  /** The same by steps, since a change of timing can hide the bug from a seed. */
  @Test
  void norIsOneThatLostPowerBeforeItHeardOfThePartition() {
    try (Story story =
        new Story(1, "fleet.managers", 4, "fleet.nodes", 4, "settings.copy_delay", "1s")) {
      rebuildBesideAnEmptyVoucher(story);
      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  @Test
  void ifMostManagersWereLostRecoverThenReturnsAllData() {
    try (Story story = new Story(1, "fleet.nodes", 4, "settings.copy_delay", "1s")) {
      rebuildBesideAnEmptyVoucher(story);
      RebuildTest.assertRecoverReturnsAllData(story);
    }
  }

  private static void rebuildBesideAnEmptyVoucher(Story story) {
    makeAnEmptyVoucher(story);
    List<Integer> members = membersIn(story);

    RebuildTest.wipeManagers(story, 2);
    story.config().nodes().stream().filter(node -> !members.contains(node)).forEach(story::start);
    story.run(ofSeconds(5));
    new RebuildTest.Command(story).end(true);
  }

  /** The members and the last manager show one past, and only the voucher's proof denies it. */
  @ParameterizedTest
  @ValueSource(strings = {"the old managers", "the rebuild", "the new managers too"})
  void oneThatIsEmptyAgainAndKnowsItHasNotAnswered(String told) {
    try (Story story = new Story(1, "fleet.nodes", 4, "settings.copy_delay", "1s")) {
      int voucher = makeAnEmptyVoucher(story);
      List<Integer> members = membersIn(story);
      List<Drive.Snapshot> images = IntStream.range(0, 4).mapToObj(story::image).toList();
      story.cluster.managers.get(2).hold(Machine::kill);
      story.start(voucher);
      story.awaitWhole(3);
      story.client.append("after the images");

      story.leaveTheModel();
      members.forEach(member -> story.rollBack(member, images.get(member)));
      story.stop(voucher, machine -> machine.restore(images.get(voucher)));
      if (told.equals("the old managers")) {
        story.start(voucher);
        story.run(ofSeconds(2));
      }
      RebuildTest.wipeManagers(story, 2);
      story.cluster.managers.get(2).release();
      IntStream.range(0, 4).filter(node -> !story.node(node).isRunning()).forEach(story::start);
      story.run(ofSeconds(8));
      new RebuildTest.Command(story, story.cluster.managerAddresses.subList(2, 3)).order();
      story.awaitEvent(Seen.decided(Event.Kind.LAID_OUT));
      if (told.equals("the rebuild")) {
        story.stop(voucher, Machine::powerLoss);
        story.start(voucher);
      }
      story.assertWaits(ofSeconds(30));
    }
  }

  /** It is down, and the members wait for it. */
  private static int makeAnEmptyVoucher(Story story) {
    story.client.append("before");
    story.stop(story.backups().get(0), Machine::powerLoss);
    story.await(() -> !story.config().learners().isEmpty());
    int learner = story.config().learners().get(0).node();
    List<Integer> members = membersIn(story);
    story.stop(learner, Machine::powerLoss);
    members.forEach(member -> story.stop(member, Machine::powerLoss));
    members.forEach(story::start);
    story.run(ofSeconds(2));
    return learner;
  }

  private static List<Integer> membersIn(Story story) {
    return story.config().members().stream().map(Member::node).toList();
  }
}
