package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.client.Outcome;
import dev.understudy.protocol.Config;
import dev.understudy.service.call.TypedMethod;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A node that gets all the requests keeps its roles, as long as none of them waits. */
class PassingSkewTest {
  @Test
  void aPassingSkewMovesNothing() {
    try (Story story = new Story(1, "fleet.nodes", 9, "fleet.racks", 3, "fleet.partitions", 180)) {
      Map<Config, String> hot = new LinkedHashMap<>();
      for (int user = 0; hot.size() < 2; user++) {
        Config config = story.config("u" + user);
        if (config.primary().node() == 0) {
          hot.put(config, "u" + user);
        }
      }
      List<Config> before = story.configs().toList();

      for (int fifth = 0; fifth < 45 * 5; fifth++) {
        hot.values().forEach(user -> read(story, user, 600 / 5));
        story.run(Duration.ofMillis(200));
      }
      story.run(Duration.ofSeconds(45));
      assertEquals(before, story.configs().toList());
    }
  }

  private static void read(Story story, String user, int times) {
    TypedMethod unread = story.inbox.contract().method("unread");
    for (int i = 0; i < times; i++) {
      story.client.client.read(
          user, unread.encode(user), (outcome, result) -> assertEquals(Outcome.OK, outcome));
    }
  }
}
