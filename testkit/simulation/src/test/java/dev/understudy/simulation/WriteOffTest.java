package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.RecoverAll;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.protocol.operations.OperatorMessage.RecoveryOfAll;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.Status;
import dev.understudy.protocol.operations.OperatorMessage.WriteOff;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The status names what partitions wait for, and the command that it names ends the wait. */
class WriteOffTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatABlackoutKilledIsAwaitedUntilARecovery(boolean byName) {
    try (Story story = new Story(1, "fleet.partitions", 6)) {
      story.client.append("saved");
      List.of(0, 1, 2).forEach(node -> story.stop(node, Machine::powerLoss));
      List.of(0, 1).forEach(story::start);
      StoryClient.Pending read = story.client.send("unread", Story.USER);
      story.run(ofSeconds(10));
      StoryOperator operator = new StoryOperator(story);
      Status status = operator.status();
      assertEquals(6, status.unavailable());
      assertEquals(List.of(2), status.awaitedMachines());
      assertContains("run `understudy recover`", status.warnings().toString());
      assertContains("is up", operator.ask(writeOff(List.of(1), true), Refused.class).reason());
      assertContains("no node:9", operator.ask(writeOff(List.of(9), true), Refused.class).reason());

      List<Integer> named = byName ? List.of(2) : List.of();
      String stakes = operator.ask(writeOff(named, false), Progress.class).text();
      assertContains("6 partitions wait for node:2", stakes);
      assertEquals(stakes, operator.ask(writeOff(named, true), Refused.class).reason());
      story.run(ofSeconds(5));
      assertNull(read.outcome, "a write-off is no answer");

      RecoveryOfAll offer = operator.recoverAll();
      assertContains("There is none, unless", offer.sample().get(0).loss());
      assertContains("disks of node:2", offer.toErase());

      assertEquals(List.of("saved"), story.client.bodies());
      story.start(2);
      operator.awaitWhole();
    }
  }

  @Test
  void aRecoveryKeepsWhatAStandInHasLoggedAfterAFormersCopy() {
    try (Story story =
        Story.withSmallLog(
            1,
            "disk",
            "64KB",
            "fleet.nodes",
            4,
            "fleet.ballast",
            "2200MB",
            "fleet.disk_mb_s",
            210)) {
      story.client.append("saved");
      int last = story.primary();
      List<Integer> formers = story.backups();
      formers.forEach(backup -> story.stop(backup, Machine::kill));
      int standIn = story.standIn();
      story.client.append("on the stand-in");
      List.of(last, standIn).forEach(node -> story.stop(node, Machine::powerLoss));
      story.start(standIn);
      story.run(ofSeconds(10));

      StoryOperator operator = new StoryOperator(story);
      operator.ask(writeOff(List.of(last), true), Refused.class);
      assertContains("EMPTY", operator.ask(new Recover(0, 0), Recovery.class).loss());

      story.start(formers.get(0));
      operator.recover();
      assertEquals(List.of("saved", "on the stand-in"), story.client.bodies());
    }
  }

  @Test
  void theCopiesOfANodeThatIsWrittenOffAreReplacedWithoutTheDelay() {
    try (Story story = new Story(1, "fleet.nodes", 4, "settings.copy_delay", "600s")) {
      int gone = story.backups().get(0);
      story.stop(gone, Machine::powerLoss);
      story.client.append("saved");
      story.run(ofSeconds(20));
      assertEquals(2, story.config().members().size());

      new StoryOperator(story).writeOff(gone);
      story.awaitWhole(3);
    }
  }

  @Test
  void allUnavailablePartitionsAreRecoveredAtOnce() {
    try (Story story = new Story(1, "fleet.partitions", 6)) {
      StoryOperator operator = leaveOnlyAFormer(story);
      assertContains("run `understudy recover`", operator.status().warnings().toString());
      story.node(1).wipe();
      story.start(1);
      story.run(ofSeconds(5));
      RecoveryOfAll offer = operator.ask(new RecoverAll(0), RecoveryOfAll.class);
      assertEquals(List.of(6, 0), List.of(offer.remaining(), offer.empty()));
      offer.sample().forEach(story::allowLoss);

      // This gives every partition a new version.
      story.wipe(1);
      story.start(1);
      story.run(ofSeconds(5));
      for (int repeat = 0; repeat < 2; repeat++) {
        RecoveryOfAll done = operator.ask(new RecoverAll(offer.version()), RecoveryOfAll.class);
        assertEquals(List.of(6, 0), List.of(done.recovered(), done.remaining()));
      }
      assertEquals(List.of("kept"), story.client.bodies());
    }
  }

  @Test
  void aLaterAndPoorerDryRunDoesNotLowerWhatAnEarlierOneKeeps() {
    try (Story story = new Story(1)) {
      StoryOperator operator = leaveOnlyAFormer(story);
      story.start(1);
      story.wipe(1);
      story.start(1);
      story.run(ofSeconds(5));
      Recovery first = operator.ask(new Recover(0, 0), Recovery.class);
      assertEquals(0, first.source());
      story.node(0).pause();
      assertContains("EMPTY", operator.ask(new Recover(0, 0), Recovery.class).loss());

      Recover accept = new Recover(0, first.version());
      assertContains("has changed", operator.ask(accept, Refused.class).reason());
      assertEquals(1, operator.ask(new RecoverAll(first.version()), RecoveryOfAll.class).empty());
      story.node(0).resume();
      story.run(ofSeconds(5));
      assertTrue(operator.ask(accept, Recovery.class).done());
      assertEquals(List.of("kept"), story.client.bodies());
    }
  }

  private static StoryOperator leaveOnlyAFormer(Story story) {
    story.client.append("kept");
    story.stop(0, Machine::powerLoss);
    story.client.append("lost");
    story.run(ofSeconds(5));
    List.of(1, 2).forEach(node -> story.stop(node, Machine::powerLoss));
    story.start(0);
    story.run(ofSeconds(10));
    return new StoryOperator(story);
  }

  private static WriteOff writeOff(List<Integer> machines, boolean confirmed) {
    return new WriteOff(machines, List.of(), machines.isEmpty(), confirmed);
  }

  static void assertContains(String part, String text) {
    assertTrue(text.contains(part), text);
  }
}
