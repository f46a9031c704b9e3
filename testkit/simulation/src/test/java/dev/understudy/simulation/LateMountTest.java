package dev.understudy.simulation;

import static dev.understudy.simulation.RestoredManagersTest.stopCleanly;
import static dev.understudy.simulation.Seen.decided;
import static dev.understudy.simulation.Seen.logged;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment.Level;
import dev.understudy.protocol.operations.Event;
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

  /** The managers are away while the image ages, so no mark shows it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRebootedVolumeThatReturnsFirstWaitsForTheOthers(boolean othersAreGone) {
    try (Story story = new Story(1)) {
      story.client.append("before");
      int old = story.primary();
      List<Integer> intact = story.backups();
      story.run(ofSeconds(1));
      story.cluster.managers.forEach(manager -> manager.hold(Machine::kill));
      Drive.Snapshot image = story.image(old);
      story.client.append("after the image");
      story.cluster.nodes.forEach(node -> node.hold(Machine::powerLoss));
      List<Drive.Snapshot> volumes = images(story);
      story.leaveTheModel();
      story.cluster.managers.forEach(Host::release);
      for (int node : List.of(intact.get(0), old, intact.get(1))) {
        story.wipe(node);
        story.start(node);
        story.start(node);
        story.run(ofMillis(1500));
      }

      story.rollBack(old, image);
      story.start(old);
      story.assertWaits(ofSeconds(20));

      StoryOperator operator = new StoryOperator(story);
      String warnings = operator.status().warnings().toString();
      assertTrue(warnings.contains("node:" + intact.get(1)), warnings);
      assertFalse(warnings.contains("node:" + old), warnings);
      if (othersAreGone) {
        intact.forEach(node -> story.stop(node, Machine::kill));
        story.run(ofSeconds(6));
        operator.recover();
        assertEquals(List.of("before"), story.client.bodies());
      } else {
        intact.forEach(node -> story.rollBack(node, volumes.get(node)));
        intact.forEach(story::start);
        assertEquals(List.of("before", "after the image"), story.client.bodies());
      }
    }
  }

  /** The others could still have committed without it, so it cannot be a member again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theVolumeThatWasMissedFirstIsHeardToo(boolean acrossARebuild) {
    try (Story story = new Story(1)) {
      story.client.append("before");
      int intact = story.backups().get(0);
      List<Integer> old = List.of(story.primary(), story.backups().get(1));
      story.run(ofSeconds(1));
      story.cluster.managers.forEach(manager -> manager.hold(Machine::kill));
      List<Drive.Snapshot> images = images(story);
      story.client.append("after the images");
      story.cluster.nodes.forEach(node -> node.hold(Machine::powerLoss));
      Drive.Snapshot volume = story.image(intact);
      story.leaveTheModel();
      story.cluster.managers.forEach(Host::release);
      for (int node : List.of(intact, old.get(0), old.get(1))) {
        story.wipe(node);
        story.start(node);
        story.start(node);
        story.run(ofMillis(1500));
      }
      if (acrossARebuild) {
        rebootWithoutOneManager(story);
        story.awaitEvent(decided(Event.Kind.LAID_OUT));
      }

      old.forEach(node -> story.rollBack(node, images.get(node)));
      old.forEach(story::start);
      story.assertWaits(ofSeconds(20));
      story.rollBack(intact, volume);
      story.start(intact);

      assertEquals(List.of("before", "after the images"), story.client.bodies());
    }
  }

  /** One manager stays away at the reboot, so the others rebuild unasked. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRebuildOfTheManagersRemembersWhoseVolumesAreAwaited(boolean mountedFirst) {
    try (Story story = new Story(1)) {
      story.client.append("before");
      stopCleanly(story, story.cluster.nodes);
      List<Drive.Snapshot> volumes = images(story);
      startWithoutVolumes(story);

      rebootWithoutOneManager(story);
      if (mountedFirst) {
        mount(story, volumes);
      }
      story.awaitEvent(decided(Event.Kind.LAID_OUT));
      if (!mountedFirst) {
        story.run(ofSeconds(3));
        mount(story, volumes);
      }

      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oldImagesAreFoundOutAcrossARebuild(boolean mountedFirst) {
    try (Story story = new Story(1)) {
      story.client.append("before");
      List<Drive.Snapshot> images = images(story);
      story.client.append("after the images");
      story.run(ofSeconds(3));
      story.cluster.nodes.forEach(node -> node.hold(Machine::powerLoss));
      startWithoutVolumes(story);

      rebootWithoutOneManager(story);
      if (!mountedFirst) {
        story.awaitEvent(decided(Event.Kind.LAID_OUT));
        story.run(ofSeconds(3));
      }
      mount(story, images);

      story.assertWaits(ofSeconds(30));
    }
  }

  private static void rebootWithoutOneManager(Story story) {
    story.cluster.managers.forEach(manager -> manager.hold(Machine::powerLoss));
    story.cluster.nodes.forEach(node -> node.hold(Machine::powerLoss));
    story.cluster.nodes.forEach(Host::release);
    story.cluster.managers.subList(0, 2).forEach(Host::release);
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
