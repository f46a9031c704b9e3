package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.protocol.CallMessage.Status;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a stand-in counts, and when it does not (R7). The ballast keeps it from being admitted. */
class StandInTest {
  /** The managers would hand the partition to the heir without either of the two. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void nothingIsWrittenOrReadUntilTheManagersKnowThatItIsReady(long seed) {
    try (Story story = new Story(seed, "fleet.replicas", 2, "fleet.ballast", "20GB")) {
      int last = story.primary();
      StoryClient.Probe probe = story.client.probe(last);
      story.client.append("on both members");
      story.stop(story.backups().get(0), Machine::kill);
      story.await(() -> !story.config().filling().isEmpty());
      story.world.cutOneWay(List.of(story.node(last)), story.managers());
      story.awaitEvent("node:" + story.standIn() + " p0 is following");

      StoryClient.Pending write = story.client.sendAppend("beside the stand-in");
      probe.read();
      story.run(ofSeconds(2));
      assertNull(write.outcome);
      assertFalse(probe.answers.contains(Status.OK));

      story.world.heal();
      assertEquals(2L, write.result());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void oneThatIsRolledBackUnwitnessedToBeforeItsLogLetsNoHeirServe(long seed) {
    try (Story story = new Story(seed, "fleet.replicas", 2, "fleet.ballast", "20GB")) {
      int last = story.primary();
      int heir = story.backups().get(0);
      story.client.append("on both members");
      story.stop(heir, Machine::kill);
      story.await(() -> !story.config().filling().isEmpty());
      int standIn = story.standIn();
      Drive.Snapshot image = story.node(standIn).drive().snapshot();
      story.world.cutOneWay(List.of(story.node(standIn)), story.managers());
      story.client.append("on the stand-in");
      story.stop(last, Machine::powerLoss);
      story.stop(standIn, machine -> machine.rollback(image));

      story.world.heal();
      story.start(standIn);
      story.start(heir);
      StoryClient.Pending read = story.client.send("unread", Story.USER);
      story.run(ofSeconds(10));
      assertNull(read.outcome, "answered without a saved write");

      story.start(last);
      assertEquals(List.of("on both members", "on the stand-in"), story.client.bodies());
    }
  }
}
