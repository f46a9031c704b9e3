package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.received;
import static dev.understudy.simulation.Seen.sent;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Machine;
import dev.understudy.node.link.PeerMessage.Ack;
import dev.understudy.protocol.report.ReportMessage.Propose;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A primary that cannot hear, or cannot store, what the managers have decided. */
class NewConfigurationTest {
  @Test
  void aPrimaryThatTheManagersCannotTellOfADropIsReplaced() {
    try (Story story = new Story(1, "fleet.nodes", 4)) {
      story.client.append("before");
      int deaf = story.primary();
      story.world.cut(story.managers(), List.of(story.node(deaf)));
      story.run(ofSeconds(5));
      assertEquals(deaf, story.primary());

      story.stop(story.backups().get(0), Machine::kill);
      story.await(() -> story.primary() != deaf);
      assertEquals(2, story.client.append("after"));
    }
  }

  /**
   * Rebuilt managers look on the primary's disk for every learner that may have become a member.
   */
  @Test
  void aLearnerIsProposedOnlyOnceThePrimaryHasStoredItsName() {
    try (Story story = new Story(1, "settings.disk_stall", "60s")) {
      int absent = story.backups().get(0);
      Machine primary = story.node(story.primary());
      // It misses no write, so that its return needs nothing else of the primary's disk.
      story.client.append("before");
      story.stop(absent, Machine::kill);
      story.run(ofSeconds(3));
      story.start(absent);
      story.await(() -> !story.config().learners().isEmpty());
      primary.drive().stall(true);
      long proposals = story.count(sent(Propose.class).on(primary));

      story.awaitEvent(received(Ack.class).on(primary));
      story.run(ofSeconds(5));
      assertEquals(proposals, story.count(sent(Propose.class).on(primary)));

      primary.drive().stall(false);
      story.awaitWhole(3);
    }
  }
}
