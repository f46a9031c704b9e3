package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only the primary's disk is lost, so every write is still on a disk that acknowledged it. */
class StandInsInTurnTest {
  @Test
  void recoverKeepsTheLogOfOneThatWasDropped() {
    try (Story story =
        Story.withoutLogKeepers(
            1, "fleet.nodes", 3, "fleet.replicas", 2, "fleet.ballast", "20GB")) {
      int primary = story.primary();
      int former = story.backups().get(0);
      story.client.append("on both members");
      story.stop(former, Machine::powerLoss);
      story.client.append("on the stand-in");
      int standIn = story.standIn();
      story.stop(standIn, Machine::powerLoss);
      story.client.append("alone");
      story.leaveTheModel();
      story.wipe(primary);
      List.of(primary, former, standIn).forEach(story::start);

      new StoryOperator(story).recover();

      assertEquals(List.of("on both members", "on the stand-in"), story.client.bodies());
    }
  }

  @Test
  void recoverCutsAnUnacknowledgedTailForTheirLog() {
    try (Story story =
        new Story(1, "fleet.nodes", 3, "fleet.replicas", 2, "fleet.ballast", "20GB")) {
      int first = story.primary();
      int heir = story.backups().get(0);
      story.client.append("on both members");
      Runnable heal = story.world.cut(List.of(story.node(first)), List.of(story.node(heir)));
      StoryClient.Pending tail = story.client.sendAppend("repeated");
      story.run(Duration.ofMillis(50));
      story.stop(first, Machine::powerLoss);
      tail.result();
      heal.run();
      story.client.append("on the stand-in");
      int standIn = story.standIn();
      story.stop(standIn, Machine::powerLoss);
      story.wipe(heir);
      List.of(first, heir, standIn).forEach(story::start);

      new StoryOperator(story).recover();

      assertEquals(
          List.of("on both members", "repeated", "on the stand-in"), story.client.bodies());
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "2, 2", "2, 3", "3, 1", "3, 2", "4, 1"})
  void recoverKeepsWhatTheyHaveLogged(int standIns, long seed) {
    try (Story story =
        new Story(
            seed,
            "fleet.nodes",
            2 + standIns,
            "fleet.replicas",
            2,
            "fleet.ballast",
            "2GB",
            "fleet.disk_mb_s",
            210)) {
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
