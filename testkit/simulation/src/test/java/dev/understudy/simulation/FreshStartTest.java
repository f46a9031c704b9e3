package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.decided;
import static dev.understudy.simulation.Seen.logged;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment.Level;
import dev.understudy.protocol.operations.Event;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator is told of a former that the log no longer reaches. */
class FreshStartTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itIsNotCalledDamaged(long seed) {
    try (Story story = withShortLog(seed)) {
      story.start(leaveBehind(story));
      story.run(ofSeconds(3));
      story.stop(story.primary(), Machine::kill);
      story.start(story.primary());
      story.client.append("in the next term");
      story.run(ofSeconds(3));
      assertEquals(1, story.config().learners().size());
      assertEquals(0, story.count(decided(Event.Kind.DISK_DAMAGED).orElse(logged(Level.WARN))));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itsCopyIsShownWhileItStandsIn(long seed) {
    try (Story story = withShortLog(seed)) {
      int former = leaveBehind(story);
      story.stop(story.backups().get(0), Machine::kill);
      story.start(former);
      story.client.append("beside the stand-in");
      story.run(ofSeconds(3));
      assertEquals(
          List.of(former),
          new StoryOperator(story).status().copies().stream().map(copy -> copy.to()).toList());
    }
  }

  private static Story withShortLog(long seed) {
    return Story.withSmallLog(
        seed, "memory", "2KB", "settings.log_bytes", "8KB", "fleet.ballast", "20GB");
  }

  /** Stops a backup, and writes until the log has been trimmed. */
  private static int leaveBehind(Story story) {
    int backup = story.backups().get(0);
    story.stop(backup, Machine::kill);
    for (int write = 0; write < 300; write++) {
      story.client.append("x".repeat(200));
    }
    return backup;
  }
}
