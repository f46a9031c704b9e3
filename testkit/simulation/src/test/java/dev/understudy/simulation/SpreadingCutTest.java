package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.decidedOn;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.operations.Event;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Links that fail little by little, and nodes that return little by little. */
class SpreadingCutTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aRackThatLosesItsLinksInTurnLosesItsRolesAndItsPeersKeepTheirs(long seed) {
    try (Story story =
        new Story(seed, "fleet.nodes", 32, "fleet.racks", 8, "fleet.partitions", 96)) {
      // The managers hear the rack throughout, so each complaint is between two live nodes.
      for (int other = 1; other < 8; other++) {
        story.world.cut(rack(story, 0), rack(story, other));
        story.run(ofMillis(other % 2 == 0 ? 400 : 0));
      }
      story.run(ofMillis(1500));
      for (int user = 0; user < 500; user++) {
        assertEquals(
            List.of(),
            story.config("u" + user).formers().stream().filter(f -> f.node() % 8 != 0).toList());
        assertTrue(story.config("u" + user).primary().node() % 8 != 0);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aNodeThatStuttersIsNotAdmittedUntilItIsSteady(long seed) {
    try (Story story = new Story(seed)) {
      Machine backup = story.node(story.backups().get(0));
      backup.pause();
      story.await(() -> story.config().members().size() == 2);
      for (int stutter = 0; stutter < 8; stutter++) {
        backup.resume();
        story.run(ofMillis(400));
        backup.pause();
        story.run(ofMillis(450));
        assertEquals(2, story.config().members().size());
      }
      assertEquals(1, story.config().learners().size());
      backup.resume();
      story.run(ofSeconds(2));
      assertEquals(3, story.config().members().size());
    }
  }

  @ParameterizedTest
  @CsvSource({"4, 4, false", "4, 6, true", "2, 6, false"})
  void theRestOfARackGoesOnlyIfMostOfItHasAndTwoMembersRemain(
      int racks, int paused, boolean givenUp) {
    try (Story story =
        new Story(1, "fleet.nodes", 8 * racks, "fleet.racks", racks, "fleet.partitions", 96)) {
      rack(story, 0).subList(0, paused).forEach(Machine::pause);
      story.run(ofSeconds(2));
      int last = 7 * racks;
      assertEquals(givenUp ? 1 : 0, story.count(decidedOn(last, Event.Kind.NODE_STALLED)));
      if (givenUp) {
        story.awaitEvent(decidedOn(last, Event.Kind.NODE_BACK));
      }
    }
  }

  private static List<Machine> rack(Story story, int rack) {
    return story.nodes().stream().filter(node -> node.rack() == rack).toList();
  }
}
