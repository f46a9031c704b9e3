package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exploration excuses a rollback that the managers could not witness, so peers are tested here. */
class PeerWitnessTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aRollbackThatOnlyPeersSawIsNotTrusted(long seed) {
    try (Story story = new Story(seed, "fleet.nodes", 5, "fleet.partitions", 20)) {
      story.client.append("before the image");
      int primary = story.primary();
      List<Integer> backups = story.backups();
      story.cluster.managers.forEach(manager -> manager.hold(Machine::kill));
      Drive.Snapshot image = story.node(primary).drive().snapshot();
      story.client.append("after the image");
      story.run(ofSeconds(2));

      story.cluster.nodes.get(primary).mayHalt = true;
      story.stop(primary, machine -> machine.rollback(image));
      backups.forEach(backup -> story.stop(backup, Machine::powerLoss));
      story.cluster.managers.forEach(Host::release);
      story.start(primary);
      StoryClient.Pending read = story.client.send("unread", Story.USER);
      story.run(Story.LIMIT);
      assertNull(read.outcome, "answered from a rolled-back disk");

      backups.forEach(story::start);
      assertEquals(List.of("before the image", "after the image"), story.client.bodies());
    }
  }
}
