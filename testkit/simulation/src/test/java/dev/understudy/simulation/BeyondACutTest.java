package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two nodes run but are cut apart, the third is paused, and the client reaches only the first. */
class BeyondACutTest {
  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "100, true", "100, false"})
  void theMemberThatTheClientReachesGoesOn(int pauseAfterMillis, boolean isCutFromTheLeader) {
    assertAllAreAnswered(pauseAfterMillis, isCutFromTheLeader);
  }

  @Test
  void callsAlsoGoOnIfItWasDroppedBeforeThePause() {
    assertAllAreAnswered(1500, false);
  }

  private static void assertAllAreAnswered(int pauseAfterMillis, boolean isCutFromTheLeader) {
    try (Story story = new Story(1, "fleet.partitions", 6)) {
      List<StoryClient.Pending> writes = new ArrayList<>();
      writeFor(story, 200, writes);
      List<Machine> near = new ArrayList<>(List.of(story.node(0), story.client.machine));
      if (isCutFromTheLeader) {
        near.add(story.managers().get(story.cluster.managerLeader()));
      }
      story.world.cut(List.of(story.node(2)), near);
      writeFor(story, pauseAfterMillis, writes);
      story.node(1).pause();
      writeFor(story, 1000, writes);
      story.run(Story.LIMIT.minusSeconds(1));

      assertEquals(
          0, writes.stream().filter(write -> write.outcome == null).count(), "unanswered writes");
    }
  }

  private static void writeFor(Story story, int millis, List<StoryClient.Pending> writes) {
    for (int passed = 0; passed < millis; passed += 10) {
      writes.add(story.client.send("append", "user" + writes.size() % 20, "text"));
      story.run(ofMillis(10));
    }
  }
}
