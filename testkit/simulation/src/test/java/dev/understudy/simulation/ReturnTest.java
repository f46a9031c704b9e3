package dev.understudy.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.protocol.operations.Event;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A node's connections come back one by one, each at its next dial. */
class ReturnTest {
  static IntStream seeds() {
    return IntStream.rangeClosed(1, 24);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theyAreTakenNeitherForACutNorForADeafLeader(int seed) {
    try (Story story = new Story(seed, "fleet.latency", "10ms")) {
      long elections = story.count(Seen.decided(Event.Kind.MANAGER_ELECTED));
      story.node(story.primary()).isolate();
      story.run(ofMillis(3000 + 97L * seed));

      story.world.heal();
      story.awaitWhole(3);
      story.run(ofSeconds(1));

      assertEquals(0, story.count(Seen.decided(Event.Kind.CUT)));
      assertEquals(elections, story.count(Seen.decided(Event.Kind.MANAGER_ELECTED)));
    }
  }
}
