package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.RequestId;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment.Level;
import dev.understudy.state.StateSettings;
import org.junit.jupiter.api.Test;

/** Request ids have filled their share of the heap. */
class IdPressureTest {
  private static final int ID_BYTES = 16 << 10;

  @Test
  void theWindowIsBackSoonAfterABurst() {
    try (Story story = new Story(1)) {
      StateSettings usual = StateSettings.DEFAULTS;
      int small = story.backups().get(0);
      story.cluster.ownStateSettings.put(
          small,
          new StateSettings(
              0,
              usual.idWindowMillis(),
              ID_BYTES,
              usual.writeBackBytes(),
              usual.cacheBytes(),
              usual.copy(),
              usual.calls(),
              usual.loggedBy(),
              usual.pageCacheBytes()));
      story.stop(small, Machine::kill);
      story.start(small);
      story.run(ofSeconds(5));
      story.awaitWhole(3);
      for (int maker = 1; maker <= 2000; maker++) {
        story
            .client
            .sendAppend(new RequestId(maker, 1, story.client.client.clusterMillis()), "burst")
            .await();
      }
      trickle(story, 15);
      assertTrue(story.count(Seen.logged(Level.WARN, "request ids take too much")) > 0);

      RequestId id = story.client.client.newId();
      Object first = story.client.sendAppend(id, "once").result();
      trickle(story, 60);

      assertEquals(first, story.client.sendAppend(id, "once").result());
    }
  }

  private static void trickle(Story story, int seconds) {
    for (int i = 0; i < seconds; i++) {
      story.client.append("other");
      story.run(ofSeconds(1));
    }
  }
}
