package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Only the primary's disk is lost, so every write is still on a disk that acknowledged it. */
class StandInsInTurnTest {
  @Test
  void recoverKeepsWhatOneStandInHasLogged() {
    assertAllAreKept(1);
  }

  @Test
  @ExpectedToFail(
      value = "a recovery joins only a member's log to a copy, and only one",
      withExceptions = AssertionError.class)
  void recoverKeepsWhatTwoHaveLoggedInTurn() {
    assertAllAreKept(2);
  }

  private static void assertAllAreKept(int standIns) {
    try (Story story =
        new Story(1, "fleet.nodes", 4, "fleet.replicas", 2, "fleet.ballast", "2GB")) {
      int primary = story.primary();
      List<String> saved = new ArrayList<>(List.of("on both members"));
      story.client.append(saved.get(0));
      List<Integer> down = new ArrayList<>();
      for (int turn = 1; turn <= standIns; turn++) {
        down.add(story.backups().get(0));
        story.stop(story.backups().get(0), Machine::powerLoss);
        saved.add("beside stand-in " + turn);
        story.client.append(saved.get(turn));
      }
      down.add(story.standIn());
      story.stop(story.standIn(), Machine::powerLoss);
      story.wipe(primary);
      story.start(primary);
      down.forEach(story::start);
      new StoryOperator(story).recover();
      assertEquals(saved, story.client.bodies());
    }
  }
}
