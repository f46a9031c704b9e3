package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.state.copy.CopyMessage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A state of some size reaches a new disk as files, also through a loss of power. */
class ShippedRunsTest {
  private static final int USERS = 300;

  private static String bodyOf(int user) {
    return ("for " + user + " ").repeat(5000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aCopyResumesByPiecesAndHasEveryRow(int streams) {
    try (Story story =
        Story.withSmallLog(
            1,
            "disk",
            "256KB",
            "fleet.partitions",
            1 + 9 * streams,
            "settings.streams",
            streams,
            "settings.log_bytes",
            "2MB")) {
      IntStream.range(0, USERS)
          .forEach(user -> story.client.send("append", "u" + user, bodyOf(user)).result());
      story.run(ofSeconds(70));
      int backup = story.backups().get(0);
      story.wipe(backup);
      story.client.append("meanwhile");

      story.start(backup);
      Seen data = Seen.received(CopyMessage.Literal.class).on(story.node(backup));
      story.await(() -> story.count(data) > 300);
      story.stop(backup, Machine::powerLoss);
      story.start(backup);
      story.awaitEvent(Seen.copyReceived().on(story.node(backup)));
      story.awaitWhole(3);

      assertEquals(
          1, story.count(Seen.sent(CopyMessage.HaveFiles.class, have -> have.pieces().length > 0)));
      assertTrue(story.count(data) < 600, story.count(data) + " messages");
      List.of(0, 1, 2).stream()
          .filter(node -> node != backup)
          .forEach(node -> story.stop(node, Machine::kill));
      for (int user = 0; user < USERS; user++) {
        assertTrue(
            story.client.send("list", "u" + user, 1).result().toString().contains(bodyOf(user)));
      }
    }
  }
}
