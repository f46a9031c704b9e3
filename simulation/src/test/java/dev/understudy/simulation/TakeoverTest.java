package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.sent;
import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.node.link.PeerMessage.Fetch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new primary whose source fails while it fetches a better log. */
class TakeoverTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aFetchThatDiesWithItsConnectionIsMadeAgain(long seed) {
    try (Story story = new Story(seed, "fleet.replicas", 2, "fleet.ballast", "20GB")) {
      int last = story.primary();
      story.stop(story.backups().get(0), Machine::kill);
      story.client.append("on both disks");
      int source = story.standIn();
      story.await(() -> story.config().evidence().vouchers().isEmpty());
      story.node(last).drive().stall(true);
      Drive.Snapshot synced = story.node(last).drive().snapshot();
      StoryClient.Pending write = story.client.sendAppend("on the stand-in");
      story.run(ofMillis(100));
      // A power loss that keeps nothing of the write.
      story.stop(last, machine -> machine.rollback(synced));
      story.node(last).drive().stall(false);
      story.start(last);
      story.awaitEvent(sent(Fetch.class).on(story.node(last)).in(0));
      story.stop(source, Machine::powerLoss);
      story.start(source);

      assertEquals(2L, write.result());
    }
  }
}
