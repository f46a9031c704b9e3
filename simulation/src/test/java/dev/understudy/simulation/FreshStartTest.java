package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.Member;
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
      // Any new version makes it say that its old copy no longer counts.
      story.stop(story.primary(), Machine::kill);
      story.start(story.primary());
      story.await(
          () -> story.config().formers().stream().anyMatch(each -> each.boot() == Member.LOST));
      story.run(ofSeconds(1));
      assertEquals(0, story.count("WARN.*damaged"));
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
