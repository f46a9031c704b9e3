package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call does not wait for the backlog of another partition on the same node. */
class HotKeyTest {
  @ParameterizedTest
  @ValueSource(ints = {900, 5000})
  void aCallOvertakesMostOfAHotKeysBacklog(int backlog) {
    try (Story story = new Story(1, "fleet.partitions", 6, "settings.store", "disk")) {
      String neighbour =
          IntStream.range(0, 100)
              .mapToObj(number -> "u" + number)
              .filter(user -> story.config(user).primary().node() == story.primary())
              .filter(user -> story.config(user).partition() != story.config().partition())
              .findFirst()
              .orElseThrow();
      story.client.append("connects the client");
      List<StoryClient.Pending> hot =
          Stream.generate(() -> story.client.send("unread", Story.USER)).limit(backlog).toList();
      story.client.send("unread", neighbour).result();
      long ahead = hot.stream().filter(call -> call.outcome != null).count();
      assertTrue(ahead < 300, ahead + " calls of the hot key were answered first");
      hot.forEach(StoryClient.Pending::result);
    }
  }
}
