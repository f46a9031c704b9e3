package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The late members of a stream that writes go on waiting for. */
class KeptMembersTest {
  /** With two zones or two racks, this node is alone in the second. */
  private static final int FAR = 1;

  private static Story story(String key, Object value, boolean leavesOut) {
    return new Story(
        1,
        "settings.store",
        "disk",
        "fleet.partitions",
        12,
        "settings.streams",
        3,
        key,
        value,
        "settings.leave_out",
        leavesOut);
  }

  private static void writeFor(Story story, Duration time, Runnable check) {
    for (int step = 0; step < time.toMillis() / 5; step++) {
      story.client.send("append", "u" + step % 50, "x");
      story.run(ofMillis(5));
      check.run();
    }
  }

  @Test
  void byDefaultNoMemberLeavesForBeingLate() {
    try (Story story =
        new Story(1, "settings.store", "disk", "fleet.partitions", 12, "settings.streams", 3)) {
      writeFor(story, ofSeconds(2), () -> {});
      story.node(FAR).drive().slow(ofMillis(50));
      writeFor(
          story,
          ofSeconds(3),
          () -> story.configs().forEach(each -> assertEquals(3, each.members().size())));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"fleet.zones", "fleet.racks"})
  void theOnlyMemberElsewhereStays(String two) {
    try (Story story = story(two, 2, true)) {
      writeFor(story, ofSeconds(2), () -> {});
      story.node(FAR).drive().slow(ofMillis(50));
      writeFor(
          story,
          ofSeconds(3),
          () -> story.configs().forEach(each -> assertNotNull(each.member(FAR))));
    }
  }

  @Test
  void aNearMemberIsLeftOutButDoesNotReplaceTheFarOne() {
    try (Story story = story("fleet.zones", 2, true)) {
      writeFor(story, ofSeconds(2), () -> {});
      story.node(0).drive().slow(ofMillis(50));
      writeFor(story, ofSeconds(3), () -> {});
      assertTrue(story.configs().anyMatch(each -> each.member(0) == null));

      story.node(0).drive().slow(Duration.ZERO);
      story.node(FAR).drive().slow(ofMillis(80));
      writeFor(
          story,
          ofSeconds(5),
          () -> story.configs().forEach(each -> assertNotNull(each.member(FAR))));
    }
  }
}
