package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.became;
import static dev.understudy.simulation.Seen.decided;
import static dev.understudy.simulation.Seen.decidedOn;
import static dev.understudy.simulation.Seen.logged;
import static dev.understudy.simulation.Seen.received;
import static dev.understudy.simulation.Seen.sent;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment.Level;
import dev.understudy.log.SharedLog;
import dev.understudy.node.link.PeerMessage.Heartbeat;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.Proposal;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.report.ReportMessage.Propose;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the managers make of a primary's request to drop its only backup (L5). */
class DropTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aPrimaryWhoseDiskHangsCannotMakeItselfTheLastMember(long seed) {
    try (Story story = new Story(seed, "fleet.replicas", 2)) {
      int sick = story.primary();
      int backup = story.backups().get(0);
      story.client.append("on both members");
      // The backup cannot be appointed while the managers do not hear it.
      story.world.cut(List.of(story.node(backup)), story.managers());
      story.node(sick).drive().stall(true);
      story.client.sendAppend("stuck");
      story.awaitEvent(decidedOn(sick, Event.Kind.DISK_STOPPED, Event.Kind.DISK_SLOW));
      story.stop(backup, Machine::kill);
      story.awaitEvent(
          received(Propose.class, asked -> asked.proposal().kind() == Proposal.Kind.DROP));
      story.run(ofSeconds(1));
      assertNotNull(story.config().member(backup));

      story.world.heal();
      story.start(backup);
      assertEquals("on both members", story.client.bodies().get(0));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aBackupThatItsPrimarySawLackCommitsLosesItsVote(long seed) {
    // A hung disk goes unreported for so long that it is the primary who asks for the drop.
    try (Story story =
        new Story(
            seed, "fleet.replicas", 2, "settings.disk_stall", "60s", "fleet.ballast", "20GB")) {
      int last = story.primary();
      int backup = story.backups().get(0);
      Drive disk = story.node(backup).drive();
      story.client.append("in the image");
      story.run(ofSeconds(2));
      Drive.Snapshot image = disk.snapshot();
      Runnable heal = story.world.cut(List.of(story.node(backup)), story.managers());
      // A heartbeat that rode on the next ack would expose the rollback.
      story.awaitEvent(sent(Heartbeat.class).on(story.node(backup)));
      story.client.append("after it");
      story.rollBack(backup, image);
      heal.run();
      story.start(backup);
      story.awaitEvent(became(Activity.FOLLOWING).on(story.node(backup)).in(0));
      Seen noticed =
          decided(Event.Kind.DISK_ROLLED_BACK)
              .orElse(logged(Level.ALARM, SharedLog.OLD_IMAGE_ALARM));
      assertEquals(0, story.count(noticed), "the story needs a rollback that nobody saw");
      disk.stall(true);
      Drive.Snapshot stalled = disk.snapshot();
      story.await(() -> story.config().member(backup) == null);
      assertEquals(1, story.count(noticed), "only its primary saw the rollback");
      assertTrue(Objects.requireNonNull(story.config().former(backup)).isLost());
      story.stop(last, Machine::powerLoss);
      story.rollBack(backup, stalled);
      disk.stall(false);
      story.start(backup);
      story.assertWaits(ofSeconds(20));
      story.start(last);
      new StoryOperator(story).recover();
      assertEquals(List.of("in the image", "after it"), story.client.bodies());
    }
  }
}
