package dev.understudy.simulation;

import static dev.understudy.simulation.RestoredManagersTest.images;
import static dev.understudy.simulation.RestoredManagersTest.restore;
import static dev.understudy.simulation.RestoredManagersTest.stopCleanly;
import static dev.understudy.simulation.Seen.logged;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment.Level;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.operations.Event;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Managers that have rebooted hear a node through its peers, if it cannot reach them. */
class CutFromManagersTest {
  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "false, 5", "true, 5", "false, 70"})
  void afterPlannedRebootsItsPartitionOutlivesAnotherMember(boolean isPrimary, int reboots) {
    try (Story story = new Story(1)) {
      story.client.append("before");
      int cut = isPrimary ? story.primary() : story.backups().get(0);
      int dying = isPrimary ? story.backups().get(0) : story.primary();
      story.world.cut(List.of(story.node(cut)), story.managers());
      for (int reboot = 0; reboot < reboots; reboot++) {
        stopCleanly(story, story.cluster.managers);
        story.cluster.managers.forEach(Host::release);
        story.run(ofSeconds(2));
      }
      story.stop(dying, Machine::kill);
      story.client.append("after");
      assertEquals(List.of("before", "after"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAPowerLossItsPartitionOutlivesAnotherMember(boolean isPrimary) {
    try (Story story = new Story(1)) {
      story.client.append("before");
      int cut = isPrimary ? story.primary() : story.backups().get(0);
      int dying = isPrimary ? story.backups().get(0) : story.primary();
      story.world.cut(List.of(story.node(cut)), story.managers());
      story.cluster.managers.forEach(manager -> manager.hold(Machine::powerLoss));
      story.cluster.managers.forEach(Host::release);
      story.run(ofSeconds(2));
      story.stop(dying, Machine::kill);
      story.client.append("after");
      assertEquals(List.of("before", "after"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 8", "true, 0", "true, 8"})
  void aWitnessIsHeardBeforeItsPeersServe(boolean wasPrimary, int gapSeconds) {
    try (Story story = Story.withoutLogKeepers(1)) {
      story.client.append("before");
      int witness = wasPrimary ? story.primary() : story.backups().get(0);
      List<Integer> stale =
          story.config().nodes().stream().filter(node -> node != witness).toList();
      List<Drive.Snapshot> images = RestoredManagersTest.coldImagesUnknownTo(story, stale);
      story.client.append("after the image");

      story.leaveTheModel();
      Runnable mend = story.world.cut(List.of(story.node(witness)), story.managers());
      // Its first greetings are lost, so that its word comes well after their registrations.
      Runnable mendPeers =
          story.world.cut(List.of(story.node(witness)), stale.stream().map(story::node).toList());
      restore(story, images);
      story.run(ofSeconds(gapSeconds));
      Seen takeover = Seen.became(Activity.FENCING);
      long takeovers = story.count(takeover);
      stale.forEach(story::start);
      story.awaitEvent(Seen.decided(Event.Kind.NODE_RESTARTED));
      story.run(ofSeconds(1));
      mendPeers.run();
      story.run(ofSeconds(5));
      assertTrue(story.count(logged(Level.ALARM, "restored from old images")) > 0);
      assertEquals(takeovers, story.count(takeover), "terms begun on the old history");
      mend.run();
      assertEquals(List.of("before", "after the image"), story.client.bodies());
    }
  }

  /** The images name an earlier life of the one node that knows better. */
  @ParameterizedTest
  @CsvSource({
    "false, false, false",
    "false, true, false",
    "true, false, false",
    "true, true, false",
    "false, false, true",
    "false, true, true",
    "true, false, true",
    "true, true, true"
  })
  void aWitnessIsHeardAndNotTakenForAReplacedProcess(
      boolean wasPrimary, boolean newDisk, boolean late) {
    try (Story story = Story.withoutLogKeepers(1)) {
      story.client.append("before");
      int witness = wasPrimary ? story.primary() : story.backups().get(0);
      List<Integer> stale =
          story.config().nodes().stream().filter(node -> node != witness).toList();
      stopCleanly(story, story.cluster.managers);
      stopCleanly(story, story.cluster.nodes);
      List<Drive.Snapshot> images = images(story);
      List<Drive.Snapshot> ofNodes = stale.stream().map(story::image).toList();
      story.cluster.managers.forEach(Host::release);
      story.cluster.nodes.forEach(Host::release);
      story.run(ofSeconds(5));
      if (newDisk) {
        story.stop(witness, Machine::wipe);
        story.start(witness);
        story.run(ofSeconds(5));
      }
      story.awaitWhole(3);
      stale.forEach(node -> story.stop(node, Machine::kill));
      story.client.append("after the image");

      story.leaveTheModel();
      Runnable mend = story.world.cut(List.of(story.node(witness)), story.managers());
      stale.forEach(node -> story.node(node).rollback(ofNodes.get(stale.indexOf(node))));
      restore(story, images);
      stale.forEach(story::start);
      if (late) {
        story.node(witness).isolate();
        story.run(ofSeconds(10));
        story.node(witness).rejoin();
      }
      story.run(ofSeconds(15));
      assertNull(story.node(witness).haltReason());
      assertTrue(story.count(logged(Level.ALARM, "restored from old images")) > 0);
      mend.run();
      story.run(ofSeconds(10));
      assertEquals(List.of("before", "after the image"), story.client.bodies());
    }
  }
}
