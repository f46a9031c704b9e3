package dev.understudy.simulation;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.emulator.Machine;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One wrong clock locks nobody out. */
class WrongClockTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aNewClientsFirstIdIsGoodWhicheverServerIsAnHourBehind(int server) {
    try (Story story = new Story(1, "settings.id_window", "1s", "fleet.managers", 3)) {
      List<Machine> servers =
          Stream.concat(story.managers().stream(), story.nodes().stream()).toList();
      servers.get(server).clock().jump(ofHours(-1));
      // Until a partition has forgotten an id, it takes one of any age.
      assertEquals(1L, story.client.sendAppend(story.client.client.newId(), "old").result());
      story.run(ofSeconds(2));
      assertEquals(2, story.client.append("evicts"));
      story.run(ofSeconds(2));
      assertEquals(3, story.client.append("evicts more"));
      // Each client picks its manager at random.
      for (long expected = 4; expected < 16; expected++) {
        StoryClient fresh = new StoryClient(story);
        assertEquals(expected, fresh.sendAppend(fresh.client.newId(), "first use").result());
      }
    }
  }
}
