package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.client.Callback;
import dev.understudy.client.Outcome;
import dev.understudy.emulator.Machine;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Other clients' backlogs are older than a failure, and must not keep a light client waiting. */
@Order(0)
class DeathUnderOverloadTest {
  /** Nearly twice what these nodes take. */
  private static final int CALLS_EACH_MILLI = 100;

  private static final int DEATH_MILLIS = 2500;

  private final Random random = new Random(1);
  private int lightOpen;
  private long longestNanos;

  /** Strictly oldest first, it waited 2.5 and 2.0 s. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLightClientIsServedAgainWithinASecond(boolean losesPower) {
    try (Story story =
        new Story(
            1,
            "fleet.partitions",
            7200,
            "settings.cpu_percent",
            300,
            "settings.cpu_role",
            "20us")) {
      List<StoryClient> heavy = Stream.generate(() -> new StoryClient(story)).limit(4).toList();
      for (int milli = 0; milli < DEATH_MILLIS + 1000; milli++) {
        if (milli == DEATH_MILLIS) {
          story.stop(1, losesPower ? Machine::powerLoss : Machine::kill);
        }
        for (int call = 0; call < CALLS_EACH_MILLI; call++) {
          append(story, heavy.get(milli % heavy.size()), (outcome, body) -> {});
        }
        long startNanos = story.world.nanos();
        lightOpen++;
        append(
            story,
            story.client,
            (outcome, body) -> {
              assertEquals(Outcome.OK, outcome);
              lightOpen--;
              longestNanos = Math.max(longestNanos, story.world.nanos() - startNanos);
            });
        story.run(ofMillis(1));
      }
      story.await(() -> lightOpen == 0);
      assertTrue(longestNanos < 1_000_000_000, longestNanos + " ns");
    }
  }

  private void append(Story story, StoryClient from, Callback then) {
    String user = "u" + random.nextInt(100_000);
    from.client.write(user, story.inbox.contract().method("append").encode(user, "hello"), then);
  }
}
