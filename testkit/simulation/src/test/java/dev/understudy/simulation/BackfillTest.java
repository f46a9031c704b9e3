package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.copyReceived;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A former that is far back stands in once a write has waited, and fetches what it missed behind
 * new writes.
 */
class BackfillTest {
  private static final String LONG = "x".repeat(10_000);

  private int last;
  private int former;
  private int second;

  @ParameterizedTest
  @CsvSource({"memory,false", "memory,true", "disk,false", "disk,true"})
  void itGetsEveryWriteWithoutAFullCopy(String store, boolean losesPower) {
    try (Story story = withAStandInThatLacksItsBacklog(store)) {
      if (losesPower) {
        story.stop(former, Machine::powerLoss);
        story.start(former);
      }
      story.awaitWhole(2);
      assertTrue(isJoined(story));
      assertEquals(0, story.count(copyReceived()));

      List<String> saved = story.client.bodies();
      story.wipe(last);
      story.start(last);

      assertEquals(saved, story.client.bodies());
      assertEquals(former, story.primary());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void itDoesNotServeAcrossItsGapButAnotherFormerBridgesIt(String store) {
    try (Story story = withAStandInThatLacksItsBacklog(store)) {
      story.stop(last, Machine::powerLoss);
      story.assertWaits(ofSeconds(5));

      story.start(second);

      story.awaitWhole(2);
      assertTrue(story.client.bodies().contains("ahead of the backlog"));
      assertEquals(182, story.client.bodies().size());
    }
  }

  private Story withAStandInThatLacksItsBacklog(String store) {
    Story story = Story.withSmallLog(1, store, "64KiB", "fleet.racks", 3, "fleet.disk_mb_s", 2);
    last = story.primary();
    former = story.backups().get(0);
    second = story.backups().get(1);
    story.client.append("on all three");
    story.stop(former, Machine::powerLoss);
    IntStream.range(0, 180).forEach(i -> story.client.append(i + LONG));
    story.stop(second, Machine::powerLoss);
    story.run(ofSeconds(1));
    story.node(former).limitNetwork(1);
    story.start(former);
    story.client.append("ahead of the backlog");
    assertEquals(former, story.standIn());
    assertFalse(isJoined(story));
    story.node(former).limitNetwork(10_000);
    return story;
  }

  private static boolean isJoined(Story story) {
    return story.world.coverage().counts().containsKey("a shelved log is joined to the new one");
  }
}
