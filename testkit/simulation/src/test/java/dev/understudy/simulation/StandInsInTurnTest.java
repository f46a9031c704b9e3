package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.manager.serve.StatusView;
import dev.understudy.node.link.PeerMessage.Align;
import dev.understudy.node.link.PeerMessage.Alignment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the primary's disk is lost, so every write is still on a disk that acknowledged it. */
class StandInsInTurnTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoverKeepsTheLogOfOneThatWasDropped(boolean hasLogKeepers) {
    Object[] fleet = {"fleet.nodes", 3, "fleet.replicas", 2, "fleet.ballast", "20GB"};
    try (Story story = hasLogKeepers ? new Story(1, fleet) : Story.withoutLogKeepers(1, fleet)) {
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

      List<String> kept = new ArrayList<>(List.of("on both members", "on the stand-in"));
      if (hasLogKeepers) {
        kept.add("alone");
      } else {
        new StoryOperator(story).recover();
      }

      assertEquals(kept, story.client.bodies());
    }
  }

  /** It has missed more than {@code log_bytes}, and its copy takes longer than the disk lasts. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatReturnsLateKeepsItsLog(boolean restartsThePrimary) {
    try (Story story = withShortLog()) {
      assertAllSurviveThePrimary(story, haveAStandInReturnLate(story, restartsThePrimary));
    }
  }

  /** The primary has lost an entry that the stand-in lacks, so only a copy can help that. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alsoIfTheLastNodesLogIsDamaged(boolean waitsForItsCopy) {
    try (Story story = withShortLog()) {
      int former = story.backups().get(0);
      int standIn = haveAStandInLeave(story);
      story.client.append("soon to be damaged");
      LogKeeperTest.turnTheLogOver(story);
      story.damage(story.primary(), "soon to be damaged");
      story.start(standIn);
      story.run(Duration.ofSeconds(12));
      story.client.append("during its copy");
      for (int i = 0; waitsForItsCopy && i < 60 && !story.config().isComplete(standIn); i++) {
        story.run(Duration.ofSeconds(10));
      }
      assertEquals(waitsForItsCopy, story.config().isComplete(standIn));
      assertAllSurviveThePrimary(story, former);
    }
  }

  /**
   * The one that returns cannot take the place of the stand-in that has failed, so a keeper does.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesGoOnBesideOneThatKeepsItsLog(boolean hasTheState) {
    try (Story story = withShortLog("fleet.nodes", 4)) {
      int former = story.backups().get(0);
      int first = haveAStandInLeave(story);
      story.client.append("soon to be damaged");
      LogKeeperTest.turnTheLogOver(story);
      int second = story.standIn();
      story.damage(story.primary(), "soon to be damaged");
      story.start(hasTheState ? former : first);
      story.run(Duration.ofSeconds(5));
      story.stop(second, Machine::kill);
      story.client.append("after the second");
      List<String> all = story.client.bodies();

      story.wipe(story.primary());
      List.of(second, hasTheState ? first : former).forEach(story::start);
      if (hasTheState) {
        new StoryOperator(story).recover();
      }
      assertEquals(all, story.client.bodies());
    }
  }

  @Test
  void alsoIfTheLastNodeIsShortOfRoom() {
    try (Story story = withShortLog()) {
      story.node(story.primary()).drive().resize(260_000);
      int former = story.backups().get(0);
      int standIn = haveAStandInLeave(story);
      writeUntilOneWaits(story);
      bringBack(story, standIn);
      assertAllSurviveThePrimary(story, former);
    }
  }

  @Test
  void aLastNodeWithoutRoomRefusesWritesUntilASecondHasTheState() {
    try (Story story = withShortLog()) {
      story.node(story.primary()).drive().resize(260_000);
      int former = story.backups().get(0);
      haveAStandInLeave(story);
      StoryClient.Pending write = writeUntilOneWaits(story);
      new StoryOperator(story)
          .awaitAdvice("1 partitions refuse writes: " + StatusView.LAST_LOG_IS_FULL);
      story.run(Duration.ofSeconds(20));
      assertNull(write.outcome);
      long saved = new StoryClient(story).bodies().size();

      story.start(former);

      assertEquals(saved + 1, write.result());
    }
  }

  /** Gives the last. It gives up on that once more is written than the disk could hold. */
  private static StoryClient.Pending writeUntilOneWaits(Story story) {
    StoryClient writer = new StoryClient(story);
    writer.append("beside a log keeper");
    StoryClient.Pending write;
    int sent = 0;
    do {
      write = writer.sendAppend("x".repeat(1000));
      story.run(Duration.ofMillis(100));
    } while (++sent < 150 && write.outcome != null);
    return write;
  }

  /** Gives it. The former with the state has left before. */
  private static int haveAStandInLeave(Story story) {
    story.client.append("on both members");
    story.stop(story.backups().get(0), Machine::kill);
    story.client.append("on the stand-in");
    int standIn = story.standIn();
    story.stop(standIn, Machine::kill);
    return standIn;
  }

  /** Gives the former with the state, which is still away. */
  private static int haveAStandInReturnLate(Story story, boolean restartsThePrimary) {
    int primary = story.primary();
    int former = story.backups().get(0);
    int standIn = haveAStandInLeave(story);
    LogKeeperTest.turnTheLogOver(story);
    if (restartsThePrimary) {
      story.stop(primary, Machine::kill);
      story.start(primary);
      story.run(Duration.ofSeconds(5));
    }
    bringBack(story, standIn);
    return former;
  }

  /** It would keep its log in any case, but can go on from it only if the primary has the rest. */
  private static void bringBack(Story story, int standIn) {
    Seen goesOn = Seen.sent(Align.class, align -> align.how() == Alignment.CONTINUE);
    long before = story.count(goesOn);
    story.start(standIn);
    story.run(Duration.ofSeconds(5));
    assertTrue(story.count(goesOn) > before, "the primary's log no longer connects");
  }

  @Test
  void soDoesAFormerThatReturnsInItsPlace() {
    try (Story story = withShortLog()) {
      int former = story.backups().get(0);
      story.client.append("on both members");
      story.stop(former, Machine::kill);
      LogKeeperTest.turnTheLogOver(story);
      int standIn = story.standIn();
      story.stop(standIn, Machine::kill);
      story.start(former);
      story.client.append("on the former");

      assertAllSurviveThePrimary(story, standIn);
    }
  }

  private static Story withShortLog(Object... more) {
    List<Object> all =
        new ArrayList<>(
            List.of("settings.log_bytes", "8KB", "fleet.replicas", 2, "fleet.ballast", "20GB"));
    all.addAll(List.of(more));
    return Story.withSmallLog(1, "memory", "2KB", all.toArray());
  }

  private static void assertAllSurviveThePrimary(Story story, int returning) {
    List<String> all = story.client.bodies();
    story.wipe(story.primary());
    story.start(returning);
    assertEquals(all, story.client.bodies());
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
