package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.operations.Event;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node whose loop and log are quick, but which cannot apply writes as fast as they come. */
class SlowWorkerTest {
  private static final int USERS = 200;

  @Test
  void itLosesItsPrimariesAndItsReplicasOnlyIfThatIsNotEnough() {
    try (Story story =
        Story.withSmallLog(
            1, "disk", "1MB", "fleet.nodes", 4, "fleet.racks", 4, "fleet.partitions", 48)) {
      story.run(ofSeconds(5));
      writeUntilNone(story, 40, config -> config.primary().node() == 0);
      assertFalse(any(story, config -> config.members().size() < 3));

      writeUntilNone(story, 80, config -> config.member(0) != null);
      assertEquals(0, story.count(Seen.decided(Event.Kind.DISK_STOPPED)));
    }
  }

  /** Its one partition has all the calls, so a relief would leave that where it is. */
  @Test
  void oneWhoseStoreCrawlsIsSetAsideThoughItRunsHardlyAnyWrite() {
    try (Story story = Story.withSmallLog(1, "disk", "1MB", "fleet.nodes", 4, "fleet.racks", 4)) {
      story.client.append("before");
      story.run(ofSeconds(5));
      int crawling = story.primary();
      story.node(crawling).slowWorkers(ofMillis(600).toNanos());
      for (int call = 0; call < 100; call++) {
        story.client.sendAppend("waits");
        story.run(ofMillis(100));
      }

      assertNotEquals(crawling, story.primary());
    }
  }

  private static void writeUntilNone(Story story, int accessMillis, Predicate<Config> role) {
    long accessNanos = ofMillis(accessMillis).toNanos();
    story.node(0).slowWorkers(accessNanos);
    for (int write = 0; write < 2000 && any(story, role); write++) {
      story.client.send("append", "u" + write % USERS, "x".repeat(40_000));
      story.run(ofMillis(10));
    }
    assertFalse(any(story, role));
  }

  private static boolean any(Story story, Predicate<Config> test) {
    return IntStream.range(0, USERS).mapToObj(user -> story.config("u" + user)).anyMatch(test);
  }
}
