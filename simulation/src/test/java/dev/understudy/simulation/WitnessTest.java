package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that was rolled back, of which only a peer and not the managers can tell (R6). */
class WitnessTest {
  private static final List<String> SAVED = List.of("in the image", "after it");

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void timeInWhichTheManagersHeardNobodyDoesNotCountForADisk(long seed) {
    try (Story story = new Story(seed, "fleet.racks", 2, "fleet.nodes", 2, "fleet.replicas", 2)) {
      int witness = story.primary();
      int rolledBack = story.backups().get(0);
      story.client.append("in the image");
      rollBackUnseenByManagers(story, rolledBack);
      story.node(witness).isolate();
      story.start(rolledBack);
      story.awaitEvent("restarted");
      story.managers().forEach(Machine::pause);
      story.run(ofSeconds(6));

      story.managers().forEach(Machine::resume);
      story.run(ofSeconds(2));
      // Its wait before going on alone would hide for now that it had been trusted.
      assertEquals(0, story.count("node:" + rolledBack + " p0 is fencing"));
      story.node(witness).rejoin();
      story.run(ofSeconds(8));
      assertEquals(SAVED, story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aPeerThatNoLongerFollowsTheNodeIsHeard(long seed) {
    // The ballast keeps the stand-in copying, so that it does not become a member.
    try (Story story = new Story(seed, "fleet.replicas", 2, "fleet.ballast", "20GB")) {
      int last = story.primary();
      Drive witness = story.node(story.backups().get(0)).drive();
      witness.stall(true);
      story.client.append("in the image");
      int standIn = story.standIn();
      rollBackUnseenByManagers(story, last);
      story.stop(standIn, Machine::kill);
      story.start(last);
      story.run(ofSeconds(12));

      witness.stall(false);
      story.start(standIn);
      story.run(ofSeconds(8));
      assertEquals(SAVED, story.client.bodies());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aWitnessThatReturnsTooLateKeepsWhatItSawCommitted(long seed) {
    try (Story story = new Story(seed, "fleet.racks", 2, "fleet.nodes", 2, "fleet.replicas", 2)) {
      int witness = story.primary();
      int rolledBack = story.backups().get(0);
      story.client.append("in the image");
      story.world.cut(List.of(story.node(witness)), story.managers());
      rollBackUnseenByManagers(story, rolledBack);
      // A commit point is stored within a second.
      story.run(ofSeconds(1));
      story.stop(witness, Machine::powerLoss);
      story.world.heal();
      story.losesAWrite = true;
      story.start(rolledBack);
      story.run(ofSeconds(10));

      story.start(witness);
      story.run(ofSeconds(5));
      assertEquals(1, story.count("has committed writes here that its primary lacks"));
      assertNull(story.config().member(witness));
    }
  }

  /** The old image has opened a term of its own, which makes its log look like the better one. */
  @ParameterizedTest
  @CsvSource({"1, 0, false", "2, 1000, false", "3, 0, true", "4, 1000, true"})
  void aWitnessThatReturnsBeforeAnythingIsServedLosesNothing(
      long seed, int millisToStoreCommit, boolean crashesAgain) {
    try (Story story =
        new Story(
            seed,
            "fleet.racks",
            2,
            "fleet.nodes",
            2,
            "fleet.replicas",
            2,
            "settings.min_copies",
            2)) {
      int witness = story.backups().get(0);
      int rolledBack = story.primary();
      story.client.append("in the image");
      story.world.cut(List.of(story.node(witness)), story.managers());
      rollBackUnseenByManagers(story, rolledBack);
      story.run(ofMillis(millisToStoreCommit));
      story.stop(witness, Machine::powerLoss);
      story.world.heal();
      story.start(rolledBack);
      story.run(ofSeconds(60));
      assertEquals(2, story.count("node:" + rolledBack + " p0 is leading"));
      story.start(witness);
      if (crashesAgain) {
        story.await(() -> story.config().member(witness) != null);
        story.stop(witness, Machine::powerLoss);
        story.start(witness);
      }
      assertEquals(SAVED, story.client.bodies());
      story.awaitWhole(2);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aLearnerMendsMembersThatWereAllRolledBack(long seed) {
    try (Story story = new Story(seed)) {
      int primary = story.primary();
      int backup = story.backups().get(0);
      int learner = story.backups().get(1);
      story.client.append("in the image");
      story.stop(learner, Machine::kill);
      story.await(() -> story.config().members().size() == 2);
      story.start(learner);
      story.await(() -> !story.config().learners().isEmpty());
      story.world.cut(List.of(story.node(primary)), story.managers());
      story.run(ofMillis(100));
      Drive.Snapshot primaryImage = story.node(primary).drive().snapshot();
      Drive.Snapshot backupImage = story.node(backup).drive().snapshot();
      story.client.append("after it");
      story.stop(primary, machine -> machine.rollback(primaryImage));
      story.stop(backup, machine -> machine.rollback(backupImage));
      story.world.heal();

      story.start(primary);
      story.start(backup);
      assertEquals(SAVED, story.client.bodies());
    }
  }

  /** Only the primary saw the heir's last mark. A fourth node is preferred as the next stand-in. */
  @ParameterizedTest
  @CsvSource({"1, 3, 0", "1, 3, 1", "2, 4, 0", "2, 4, 1"})
  void anotherFormerMendsAnHeirThatWasRolledBack(long seed, int nodes, int backup) {
    try (Story story = new Story(seed, "fleet.nodes", nodes, "fleet.racks", nodes)) {
      int last = story.primary();
      int rolledBack = story.backups().get(backup);
      int intact = story.backups().get(1 - backup);
      story.client.append("in the image");
      story.run(ofSeconds(2));
      Drive.Snapshot image = story.node(rolledBack).drive().snapshot();
      story.client.append("after it");
      story.cluster.nodes.get(rolledBack).mayHalt = true;
      story.stop(rolledBack, machine -> machine.rollback(image));
      story.stop(intact, Machine::powerLoss);
      story.stop(last, Machine::powerLoss);
      story.start(last);
      story.await(() -> story.config().members().size() == 1);
      story.wipe(last);
      story.start(rolledBack);
      story.start(intact);
      assertEquals(SAVED, story.client.bodies());
    }
  }

  /** Leaves the node down with an image that lacks a saved write. */
  private static void rollBackUnseenByManagers(Story story, int node) {
    story.run(ofSeconds(2));
    Drive.Snapshot image = story.node(node).drive().snapshot();
    Runnable heal = story.world.cut(List.of(story.node(node)), story.managers());
    story.client.append("after it");
    story.run(ofMillis(300));
    story.cluster.nodes.get(node).mayHalt = true;
    story.stop(node, machine -> machine.rollback(image));
    heal.run();
  }
}
