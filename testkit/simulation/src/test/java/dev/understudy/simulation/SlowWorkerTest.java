package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.operations.Event;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node whose loop and log are quick, but which cannot apply writes as fast as they come. */
class SlowWorkerTest {
  private static final int USERS = 200;

  @ParameterizedTest
  @CsvSource({"3, true", "4, false"})
  void itLosesItsPrimariesAndItsReplicasOnlyIfAMachineCouldTakeThem(int nodes, boolean keeps) {
    try (Story story =
        Story.withSmallLog(
            1, "disk", "1MB", "fleet.nodes", nodes, "fleet.racks", nodes, "fleet.partitions", 48)) {
      story.run(ofMillis(5000));
      story.cluster.nodes.get(0).stores.forEach(store -> store.slow(ofMillis(40).toNanos()));
      for (int write = 0; write < 3000 && holdsAny(story); write++) {
        story.client.send("append", "u" + write % USERS, "x".repeat(40_000));
        story.run(ofMillis(10));
      }
      assertTrue(configs(story).stream().noneMatch(config -> config.primary().node() == 0));
      assertEquals(keeps, holdsAny(story));
      assertEquals(0, story.count(Seen.decided(Event.Kind.DISK_STOPPED)));
    }
  }

  private static boolean holdsAny(Story story) {
    return IntStream.range(0, USERS).anyMatch(user -> story.config("u" + user).member(0) != null);
  }

  private static List<Config> configs(Story story) {
    return IntStream.range(0, USERS).mapToObj(user -> story.config("u" + user)).toList();
  }
}
