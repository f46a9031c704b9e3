package dev.understudy.simulation;

import static dev.understudy.simulation.RestoredManagersTest.stopCleanly;
import static dev.understudy.simulation.Seen.logged;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment.Level;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that start before their volumes are mounted see empty directories, for a while. */
class LateMountTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void thePartitionServesOnceTheVolumesAreBack(boolean cleanly) {
    try (Story story = new Story(1)) {
      story.client.append("before");
      if (cleanly) {
        stopCleanly(story, story.cluster.nodes);
      } else {
        story.cluster.nodes.forEach(node -> node.hold(Machine::powerLoss));
      }
      List<Drive.Snapshot> volumes = images(story);
      startWithoutVolumes(story);
      String warnings = new StoryOperator(story).status().warnings().toString();

      mount(story, volumes);
      story.client.append("after");
      assertEquals(List.of("before", "after"), story.client.bodies());
      story.awaitWhole(3);
      assertTrue(warnings.contains("not mounted"), warnings);
      assertTrue(!cleanly || story.count(logged(Level.ALARM, "one rebooted disk")) == 0);
    }
  }

  @Test
  void oldImagesInTheirPlaceAreStillFoundOut() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      List<Drive.Snapshot> images = images(story);
      story.client.append("after the images");
      story.run(ofSeconds(3));
      story.cluster.nodes.forEach(node -> node.hold(Machine::powerLoss));
      startWithoutVolumes(story);

      mount(story, images);
      story.assertWaits(ofSeconds(20));
    }
  }

  @Test
  void aVolumeThatTheOthersWentOnWithoutIsNoMemberAgain() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      int first = story.backups().get(0);
      List<Integer> rest = List.of(story.primary(), story.backups().get(1));
      story.stop(first, Machine::kill);
      Drive.Snapshot volume = story.image(first);
      story.wipe(first);
      story.start(first);
      story.start(first);
      story.client.append("without it");
      rest.forEach(story::wipe);
      story.wipe(first);
      IntStream.range(0, 3).forEach(story::start);
      story.run(ofSeconds(5));

      story.rollBack(first, volume);
      story.start(first);
      story.assertWaits(ofSeconds(20));
    }
  }

  private static List<Drive.Snapshot> images(Story story) {
    return IntStream.range(0, 3).mapToObj(story::image).toList();
  }

  private static void startWithoutVolumes(Story story) {
    for (int node = 0; node < 3; node++) {
      story.wipe(node);
      story.start(node);
    }
    IntStream.range(0, 3).forEach(story::start);
    story.run(ofSeconds(10));
  }

  private static void mount(Story story, List<Drive.Snapshot> volumes) {
    IntStream.range(0, 3).forEach(node -> story.rollBack(node, volumes.get(node)));
    IntStream.range(0, 3).forEach(story::start);
  }
}
