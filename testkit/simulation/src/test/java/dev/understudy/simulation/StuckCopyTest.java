package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.NodeIds;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node whose log goes on, but whose disk has no room for a full copy. */
class StuckCopyTest {
  @ParameterizedTest
  @ValueSource(strings = {"disk", "memory"})
  void aRepairMovesOnToANodeWithRoom(String store) {
    try (Story story = written(5, 3, store)) {
      story.stop(story.backups().get(0), Machine::kill);
      int full = fillTheLearner(story);
      story.run(ofSeconds(25));
      story.awaitWhole(3);
      assertFalse(story.backups().contains(full));
    }
  }

  /** Its loops share the disk, and placement prefers its rack. */
  @Test
  void aRepairPassesOverTheWholeMachine() {
    try (Story story = written(6, 3, "memory", "fleet.loops", 4)) {
      story.stop(NodeIds.machine(story.backups().get(0)), Machine::kill);
      story.await(() -> !story.config().learners().isEmpty());
      int full = NodeIds.machine(story.config().learners().get(0).node());
      story.run(ofMillis(50));
      story.cluster.nodes.get(full).loops.forEach(loop -> loop.drive().fill(true));
      story.run(ofSeconds(25));
      story.await(() -> story.config().completeMembers() == 3);
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 4", "3, 6"})
  void soDoesAStandIn(int replicas, int nodes) {
    try (Story story =
        written(nodes, replicas, "disk", "fleet.ballast", "1800MB", "fleet.disk_mb_s", 210)) {
      story.backups().forEach(backup -> story.stop(backup, Machine::kill));
      int full = story.standIn();
      story.node(full).drive().fill(true);
      story.run(ofSeconds(25));
      story.awaitWhole(replicas);
      assertFalse(story.backups().contains(full));
      assertEquals(201L, story.client.append("after"));
    }
  }

  @Test
  void theOnlyNodeThatCanTakeItKeepsTryingAndIsNamed() {
    try (Story story = written(4, 3, "disk")) {
      story.stop(story.backups().get(0), Machine::kill);
      int full = fillTheLearner(story);
      story.run(ofSeconds(25));
      String warnings = new StoryOperator(story).status().warnings().toString();
      assertTrue(warnings.contains("node:" + full + " cannot fetch or store"), warnings);
      story.node(full).drive().fill(false);
      story.awaitWhole(3);
    }
  }

  private static int fillTheLearner(Story story) {
    story.await(() -> !story.config().learners().isEmpty());
    int learner = story.config().learners().get(0).node();
    story.run(ofMillis(50));
    story.node(learner).drive().fill(true);
    return learner;
  }

  private static Story written(int nodes, int replicas, String store, Object... more) {
    List<Object> keysAndValues = new ArrayList<>();
    keysAndValues.addAll(List.of("fleet.nodes", nodes, "fleet.replicas", replicas));
    keysAndValues.addAll(List.of("fleet.ballast", "30MB", "settings.copy_delay", "1s"));
    keysAndValues.addAll(List.of(more));
    Story story = Story.withSmallLog(1, store, "64KB", keysAndValues.toArray());
    for (int i = 0; i < 200; i++) {
      story.client.append("x".repeat(2000));
    }
    return story;
  }
}
