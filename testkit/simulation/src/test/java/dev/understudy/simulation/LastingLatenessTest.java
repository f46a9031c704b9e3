package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A node that stays left out is replaced, as a dead one would be. */
class LastingLatenessTest {
  private static final int SICK = 1;

  @Test
  void aLossyNodeIsFedForTheCopyDelayAndThenReplaced() {
    try (Story story =
        Story.withoutEvents(
            1,
            "settings.store",
            "disk",
            "fleet.nodes",
            4,
            "fleet.racks",
            4,
            "fleet.partitions",
            24,
            "settings.streams",
            12,
            "settings.leave_out",
            true)) {
      writeFor(story, ofSeconds(3));
      story.node(SICK).degradeNetwork(0.05, Duration.ZERO);

      writeFor(story, ofSeconds(50));
      assertTrue(story.configs().anyMatch(each -> each.isHolder(SICK)));
      assertFalse(story.configs().anyMatch(each -> each.member(SICK) != null));

      writeFor(story, ofSeconds(30));
      assertFalse(story.configs().anyMatch(each -> each.isHolder(SICK)));
      story.configs().forEach(each -> assertEquals(3, each.members().size()));
    }
  }

  private static void writeFor(Story story, Duration time) {
    for (int step = 0; step < time.toMillis() / 5; step++) {
      story.client.send("append", "u" + step % 200, "x");
      story.run(ofMillis(5));
    }
  }
}
