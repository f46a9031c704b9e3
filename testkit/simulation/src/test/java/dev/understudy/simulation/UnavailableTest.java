package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.became;
import static dev.understudy.simulation.Seen.copyReceived;
import static dev.understudy.simulation.Seen.logged;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment.Level;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition whose formers have all been tried. The ballast keeps the stand-in copying. */
class UnavailableTest {
  private static final List<String> ALL = List.of("on three disks", "on two", "on the stand-in");

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itIsReportedOnceAndTriedEverMoreRarelyUntilABetterFormerReturns(long seed) {
    try (Story story = new Story(seed, "fleet.nodes", 5, "fleet.ballast", "20GB")) {
      List<Integer> formers = loseEveryMember(story);
      story.start(formers.get(0));
      story.run(ofMinutes(5));
      long tries = story.count(became(Activity.FENCING).in(0));
      story.run(ofMinutes(5));
      assertTrue(
          story.count(became(Activity.FENCING).in(0)) - tries <= story.config().nodes().size());
      assertEquals(1, story.count(logged(Level.ALARM, " unavailable")));
      assertEquals(1, new StoryOperator(story).status().unavailable());

      story.start(formers.get(1));
      assertEquals(ALL, story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anOperatorMayTakeTimeToAcceptTheLoss(long seed) {
    try (Story story = new Story(seed, "fleet.nodes", 5, "fleet.ballast", "20GB")) {
      story.start(loseEveryMember(story).get(0));
      story.run(ofSeconds(10));
      StoryOperator operator = new StoryOperator(story);
      Recovery plan = operator.ask(new Recover(0, 0), Recovery.class);
      story.run(ofSeconds(60));

      assertTrue(operator.ask(new Recover(0, plan.version()), Recovery.class).done());
      assertEquals(List.of("on three disks"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aStandInIsTriedAgainAsSoonAsItsCopyArrives(long seed) {
    try (Story story =
        new Story(seed, "fleet.nodes", 4, "fleet.ballast", "2200MB", "fleet.disk_mb_s", 210)) {
      int source = story.backups().get(1);
      story.stop(story.backups().get(0), Machine::kill);
      story.client.append("on two");
      story.run(ofSeconds(1));
      // It stays up to give a copy, but the managers cannot appoint it.
      story.world.cut(List.of(story.node(source)), story.managers());
      story.world.cut(List.of(story.node(source)), List.of(story.node(story.primary())));
      story.client.append("on the stand-in");
      int standIn = story.standIn();
      story.stop(story.primary(), Machine::kill);
      story.await(() -> story.primary() == standIn);
      story.await(() -> story.primary() != standIn);

      story.awaitEvent(copyReceived());
      long arrived = story.world.nanos();
      story.await(() -> story.primary() == standIn);
      assertTrue(story.world.nanos() - arrived < ofSeconds(2).toNanos());
      story.client.append("after it");
      assertEquals(List.of("on two", "on the stand-in", "after it"), story.client.bodies());
    }
  }

  /** Gives the formers, which are down. Only the second has a log that the stand-in's follows. */
  private static List<Integer> loseEveryMember(Story story) {
    int last = story.primary();
    List<Integer> formers = story.backups();
    for (int i = 0; i < ALL.size(); i++) {
      story.client.append(ALL.get(i));
      if (i < formers.size()) {
        story.run(ofSeconds(1));
        story.stop(formers.get(i), Machine::kill);
      }
    }
    story.wipe(last);
    story.start(last);
    return formers;
  }
}
