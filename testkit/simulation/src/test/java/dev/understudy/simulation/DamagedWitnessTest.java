package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a blackout, a damaged log counts as an answer if it still shows where it ended. */
class DamagedWitnessTest {
  private static final List<String> SAVED = List.of("first", "second", "third");

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
  void theThirdCopyRestoresTwoDamagedOnes(int intact, boolean managersToo) {
    try (Story story = new Story(1)) {
      SAVED.forEach(story.client::append);
      story.cluster.nodes.forEach(host -> host.hold(Machine::powerLoss));
      if (managersToo) {
        story.cluster.managers.forEach(host -> host.hold(Machine::powerLoss));
        story.cluster.managers.forEach(Host::release);
      }
      story.damage((intact + 1) % 3, "first");
      story.damage((intact + 2) % 3, "second");
      story.cluster.nodes.forEach(Host::release);

      assertEquals(SAVED, story.client.bodies());
      story.awaitWhole(3);
    }
  }

  /** With these pairs of writes damaged, a log no longer shows its end. */
  @ParameterizedTest
  @ValueSource(strings = {"first", "second", "first second", "first third"})
  void anImageIsNotServedBesideThem(String damaged) {
    try (Story story = new Story(1)) {
      int restored = story.backups().get(0);
      story.client.append("first");
      story.world.cut(story.managers(), story.nodes());
      Drive.Snapshot image = story.image(restored);
      story.client.append("second");
      story.client.append("third");
      story.rollBack(restored, image);
      for (int node : List.of((restored + 1) % 3, (restored + 2) % 3)) {
        story.stop(node, Machine::powerLoss);

        Arrays.stream(damaged.split(" ", -1)).forEach(text -> story.damage(node, text));
      }
      story.world.heal();
      story.cluster.nodes.forEach(Host::release);
      story.assertWaits(ofSeconds(20));

      story.leaveTheModel();
      new StoryOperator(story).awaitAdvice("damaged");
      new StoryOperator(story).recover();
      assertEquals(List.of("first"), story.client.bodies());
    }
  }

  /** Nobody can tell that write from a saved one which the others, being images, lack. */
  @Test
  void oneThatHadAnUnsavedWriteMoreLeavesItToAnOperator() {
    try (Story story = new Story(1)) {
      SAVED.forEach(story.client::append);
      int primary = story.primary();
      story.world.cut(List.of(story.node(primary)), story.nodes());
      story.client.send("markRead", Story.USER, 0L);
      story.run(Duration.ofMillis(30));
      story.cluster.nodes.forEach(host -> host.hold(Machine::powerLoss));
      story.damage(primary, "first");
      story.world.heal();
      story.cluster.nodes.forEach(Host::release);
      story.assertWaits(ofSeconds(20));

      new StoryOperator(story).awaitAdvice("damaged");
      new StoryOperator(story).recover();
      assertEquals(SAVED, story.client.bodies());
    }
  }

  @Test
  void norAreTheyBelievedIfTheyAreExposedAsImages() {
    try (Story story = new Story(1)) {
      SAVED.forEach(story.client::append);
      Drive.Snapshot image = story.image(0);
      story.client.append("after the image");
      story.run(ofSeconds(4));
      story.rollBack(0, image);
      story.damage(0, "first");
      List.of(1, 2).forEach(node -> story.stop(node, Machine::powerLoss));
      story.cluster.nodes.forEach(Host::release);
      story.assertWaits(ofSeconds(20));
    }
  }
}
