package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.copyReceived;
import static dev.understudy.simulation.Seen.decided;
import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Machine;
import dev.understudy.protocol.operations.Event.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The work that one failure makes for the other nodes must not pass for a second failure. */
class ManyRolesTest {
  @Test
  void neitherAFailoverNorAReturnGetsAnotherVerdict() {
    // At this price, 3,000 partitions take as long as 12,000 do.
    try (Story story = new Story(1, "fleet.partitions", 3000, "settings.cpu_role", "700us")) {
      write(story, 8);
      story.stop(1, Machine::kill);
      write(story, 6);
      story.start(1);
      write(story, 10);

      for (Kind verdict : List.of(Kind.NODE_SILENT, Kind.DISK_SLOW, Kind.NODE_SATURATED)) {
        assertEquals(0, story.count(decided(verdict)), verdict.name());
      }
      assertEquals(0, story.count(copyReceived()));
      for (int user = 0; user < 100; user++) {
        assertEquals(3, story.config("u" + user).members().size());
      }
    }
  }

  private static void write(Story story, int seconds) {
    for (int user = 0; user < 100 * seconds; user++) {
      story.client.send("append", "u" + user, "hello");
      story.run(ofMillis(10));
    }
  }
}
