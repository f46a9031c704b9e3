package dev.understudy.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A former member that takes over from a stand-in (R7). */
class HeirTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aStandInThatFindsItsLogDamagedIsNotTakenForComplete(long seed) {
    // The ballast keeps the stand-in copying, so that it does not become a member.
    try (Story story = new Story(seed, "fleet.nodes", 5, "fleet.ballast", "20GB")) {
      story.client.append("on three disks");
      int last = story.primary();
      List<Integer> heirs = story.backups();
      heirs.forEach(heir -> story.stop(heir, Machine::kill));
      story.client.append("on two disks");
      story.client.append("after it");
      int standIn = standIn(story);
      story.run(ofSeconds(1));

      story.cluster.nodes.get(standIn).mayHalt = true;
      damage(story.node(standIn).drive(), "on two disks");
      story.stop(last, Machine::kill);
      story.run(ofSeconds(2));
      heirs.forEach(story::start);
      story.await(() -> heirs.contains(story.primary()));
      Runnable heal = story.world.cut(List.of(story.node(standIn)), story.managers());
      StoryClient.Pending read = story.client.send("unread", Story.USER);
      story.run(ofSeconds(5));
      assertNull(read.outcome, "answered without a saved write");

      heal.run();
      story.start(last);
      assertEquals(List.of("on three disks", "on two disks", "after it"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anHeirThatWasRolledBackBelowTheBaseNeverServes(long seed) {
    try (Story story = new Story(seed, "fleet.replicas", 2, "fleet.ballast", "20GB")) {
      int last = story.primary();
      int heir = story.backups().get(0);
      story.client.append("in the image");
      story.run(ofSeconds(2));
      Drive.Snapshot image = story.node(heir).drive().snapshot();
      // A heartbeat that rode on the next ack would expose the rollback, and leave no heir to test.
      story.awaitEvent("node:" + heir + " send Heartbeat");
      story.client.append("below the base");
      story.stop(heir, machine -> machine.rollback(image));
      story.client.append("on the stand-in");
      story.stop(last, Machine::kill);
      story.start(heir);
      story.await(() -> story.primary() == heir);
      StoryClient.Pending read = story.client.send("unread", Story.USER);
      story.run(ofSeconds(5));
      assertNull(read.outcome, "answered without a saved write");

      story.start(last);
      assertEquals(
          List.of("in the image", "below the base", "on the stand-in"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aPowerLossThatRollsThroughTheNodesNeedsNoOneDiskBack(long seed) {
    try (Story story = new Story(seed, "fleet.nodes", 6, "fleet.ballast", "20GB")) {
      story.client.append("on three disks");
      int last = story.primary();
      List<Integer> heirs = story.backups();
      heirs.forEach(stopper(story));
      story.run(ofMillis(400));
      List<Integer> others = everyNodeBut(story, last);
      others.stream().filter(node -> !heirs.contains(node)).forEach(stopper(story));
      story.await(() -> !story.config().filling().isEmpty());
      story.stop(last, Machine::powerLoss);
      story.run(ofSeconds(5));

      others.forEach(story::start);
      assertEquals(List.of("on three disks"), story.client.bodies());
      story.client.append("without the last member");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aStandInThatWasReplacedStillCountsUntilItsReplacementIsReady(long seed) {
    try (Story story = new Story(seed, "fleet.nodes", 6, "fleet.ballast", "20GB")) {
      story.client.append("on three disks");
      int last = story.primary();
      List<Integer> heirs = story.backups();
      heirs.forEach(stopper(story));
      story.client.append("on the stand-in");
      int first = standIn(story);
      List<Integer> others = everyNodeBut(story, last);
      others.stream().filter(node -> !heirs.contains(node)).forEach(stopper(story));
      story.await(() -> standIn(story) != first);
      story.stop(last, Machine::powerLoss);
      story.run(ofSeconds(5));

      others.forEach(story::start);
      assertEquals(List.of("on three disks", "on the stand-in"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aStandInThatHasItsCopyNeedsNoFormerMember(long seed) {
    try (Story story = new Story(seed, "fleet.replicas", 2, "fleet.ballast", "100MB")) {
      int last = story.primary();
      story.client.append("in the copy");
      story.stop(story.backups().get(0), Machine::powerLoss);
      story.client.append("in the log");
      int standIn = standIn(story);
      story.world.cut(List.of(story.node(last)), story.managers());
      story.awaitEvent("received a full copy");
      story.stop(last, Machine::powerLoss);

      assertEquals(List.of("in the copy", "in the log"), story.client.bodies());
      assertEquals(standIn, story.primary());
    }
  }

  private static int standIn(Story story) {
    return story.standIn();
  }

  private static Consumer<Integer> stopper(Story story) {
    return node -> story.stop(node, Machine::powerLoss);
  }

  private static List<Integer> everyNodeBut(Story story, int spared) {
    return IntStream.range(0, story.nodes().size()).filter(node -> node != spared).boxed().toList();
  }

  private static void damage(Drive drive, String text) {
    for (String file : drive.list().keySet()) {
      int at =
          file.startsWith("log-") ? new String(drive.read(file), ISO_8859_1).indexOf(text) : -1;
      if (at >= 0) {
        drive.flipBit(file, at);
        return;
      }
    }
    throw new AssertionError("no log holds " + text);
  }
}
