package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.event;
import static dev.understudy.simulation.check.ExpectedAvailability.restsOnOneNode;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.operations.Event;
import dev.understudy.simulation.trace.Step;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Live nodes that reach the managers, but not each other. */
class CutNodesTest {
  private static final Seen WENT_ALONE =
      event(Step.Configured.class, step -> restsOnOneNode(step.config()));

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aLongCutThatHasHealedKeepsNobodyFromStandingIn(long seed) {
    try (Story story = new Story(seed)) {
      story.client.append("before");
      int third = story.backups().get(1);
      Runnable heal = cut(story, story.primary(), story.backups().get(0));
      story.run(ofSeconds(80));
      heal.run();
      story.run(ofSeconds(3));
      story.stop(third, Machine::kill);
      assertEquals(2L, story.client.append("after"));
      assertEquals(0, story.count(WENT_ALONE));
    }
  }

  @Test
  void withTwoCopiesRequiredWritesWaitForTheCutAndNoLonger() {
    try (Story story = ofTwoNodes(1, 2)) {
      story.client.append("before");
      Runnable heal = cut(story, 0, 1);
      StoryClient.Pending write = story.client.sendAppend("waits");
      story.run(ofSeconds(70));
      assertNull(write.outcome);
      assertNamesTheCut(story);
      heal.run();
      assertEquals(2L, write.result());
    }
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, false", "4, false"})
  void theLastTwoGoOnWithOneCopyAfterTheWaitAndWithTwoAfterTheCut(long seed, boolean bothWays) {
    try (Story story = ofTwoNodes(seed, 1)) {
      story.client.append("before");
      if (bothWays) {
        cut(story, 0, 1);
      } else {
        story.world.cutOneWay(List.of(story.node(0)), List.of(story.node(1)));
      }
      StoryClient.Pending write = story.client.sendAppend("alone");
      story.run(ofMillis(7500));
      assertNull(write.outcome, "saved on one disk too soon");
      story.run(ofMillis(7500));
      assertTrue(story.config().hasLogKeeper());
      assertEquals(2L, write.result());
      story.run(ofSeconds(60));
      assertNamesTheCut(story);

      story.world.heal();
      story.awaitWhole(2);
      story.stop(story.primary(), Machine::kill);
      assertEquals(List.of("before", "alone"), story.client.bodies());
    }
  }

  @Test
  void aShortCutBetweenTheLastTwoMovesNoRole() {
    try (Story story = ofTwoNodes(1, 1)) {
      long term = story.config().term();
      Runnable heal = cut(story, 0, 1);
      story.awaitEvent(Seen.decided(Event.Kind.CUT));
      heal.run();
      assertEquals(1L, story.client.append("after"));
      assertEquals(term, story.config().term());
    }
  }

  @Test
  void norDoesItCostTheOnlyStandInItsPlace() {
    try (Story story = new Story(1, "fleet.replicas", 2)) {
      story.client.append("before");
      int backup = story.backups().get(0);
      int spare = 3 - story.primary() - backup;
      Runnable heal = cut(story, story.primary(), spare);
      story.stop(backup, Machine::kill);
      story.awaitEvent(Seen.decided(Event.Kind.CUT));
      story.run(ofMillis(100));
      assertEquals(1, story.config().learners().size());
      heal.run();
      assertEquals(2L, story.client.append("after"));
    }
  }

  /** The primary itself asks to drop it, before the surveys have given it up. */
  @Test
  void norDoesItKeepOutTheOnlyOneThatCouldBe() {
    try (Story story = new Story(1, "fleet.replicas", 2)) {
      story.client.append("before");
      int backup = story.backups().get(0);
      int spare = 3 - story.primary() - backup;
      cut(story, story.primary(), spare);
      story.stop(backup, Machine::kill);
      story.await(() -> !story.config().learners().isEmpty());
      story.await(() -> story.config().learners().isEmpty());
      story.run(ofMillis(500));
      assertEquals(1, story.config().learners().size());
    }
  }

  /** A firewall may let only the other end dial, which it does once it is named. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aMachineThatCannotBeGreetedIsStillTriedNowAndThen(int minCopies) {
    try (Story story = new Story(1, "fleet.replicas", 2, "settings.min_copies", minCopies)) {
      int backup = story.backups().get(0);
      cut(story, story.primary(), 3 - story.primary() - backup);
      story.stop(backup, Machine::kill);
      story.client.sendAppend("alone, or not at all");
      story.run(ofSeconds(30));
      story.await(() -> story.config().learners().isEmpty());
      story.await(() -> !story.config().learners().isEmpty());
    }
  }

  /** Each is outvoted by the other two in its turn, and is back a moment later. */
  @ParameterizedTest
  @CsvSource({"29, 1, 3222", "362, 4, 19019", "1, 4, 0", "2, 4, 3000", "3, 4, 19000"})
  void soDoThreeThatAreAllCutApart(long seed, int partitions, long laterMillis) {
    try (Story story =
        new Story(seed, "fleet.replicas", 2, "fleet.racks", 2, "fleet.partitions", partitions)) {
      story.client.append("before");
      story.run(ofSeconds(3));
      cut(story, 0, 1);
      cut(story, 0, 2);
      cut(story, 1, 2);
      story.run(ofMillis(laterMillis));
      assertEquals(2L, story.client.append("alone"));
    }
  }

  /** The two take turns as the primary meanwhile. */
  @ParameterizedTest
  @ValueSource(longs = {1500, 3000, 3300, 3600, 4200, 6000, 20_000, 70_000})
  void soTheyDoWheneverTheFirstWriteComes(long laterMillis) {
    try (Story story = ofTwoNodes(1, 1)) {
      story.run(ofSeconds(5));
      cut(story, 0, 1);
      story.run(ofMillis(laterMillis));
      assertEquals(1L, story.client.append("alone"));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void soDoesAPrimaryWhoseOnlyBackupDiesDuringItsCutFromTheThird(long seed) {
    try (Story story = new Story(seed)) {
      story.client.append("before");
      cut(story, story.primary(), story.backups().get(0));
      story.run(ofSeconds(40));
      story.stop(story.backups().get(0), Machine::kill);
      assertEquals(2L, story.client.append("alone"));
    }
  }

  @Test
  void aPrimaryThatWasBlamedForACutReturnsAsSoonAsItsSuccessorGivesWay() {
    try (Story story = new Story(1, "fleet.replicas", 2, "fleet.ballast", "20GB")) {
      int last = story.primary();
      story.stop(story.backups().get(0), Machine::kill);
      story.client.append("before");
      cut(story, last, story.standIn());
      story.await(() -> story.primary() != last);
      story.run(ofMillis(200));
      assertEquals(last, story.primary());
      assertEquals(2L, story.client.append("after"));
    }
  }

  private static void assertNamesTheCut(Story story) {
    List<String> warnings = new StoryOperator(story).status().warnings();
    assertTrue(
        warnings.contains("node:0 and node:1 are up, but cannot reach each other"),
        warnings.toString());
  }

  private static Story ofTwoNodes(long seed, int minCopies) {
    return new Story(
        seed,
        "fleet.replicas",
        2,
        "fleet.racks",
        2,
        "fleet.nodes",
        2,
        "settings.min_copies",
        minCopies);
  }

  private static Runnable cut(Story story, int one, int other) {
    return story.world.cut(List.of(story.node(one)), List.of(story.node(other)));
  }
}
