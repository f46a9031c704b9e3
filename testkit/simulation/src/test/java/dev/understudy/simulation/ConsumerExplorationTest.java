package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.simulation.explore.Explorer;
import dev.understudy.workload.scenario.Settings;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The first seeds that draw a consumer group. */
class ConsumerExplorationTest {
  private static final Explorer EXPLORER = new Explorer(Subject.inbox(), null);

  /** Half of them also have an operator who recovers partitions. */
  static LongStream seeds() {
    return LongStream.concat(seeds(false).limit(4), seeds(true).limit(4));
  }

  private static LongStream seeds(boolean recovers) {
    return LongStream.rangeClosed(1, 5000)
        .filter(
            seed -> {
              Settings drawn = EXPLORER.scenario(seed).settings();
              return drawn.flag("consumers", false) && drawn.flag("recover", false) == recovers;
            });
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aGroupGetsEveryEventUnderDrawnFaults(long seed) {
    Simulation run = new Simulation(EXPLORER.scenario(seed), Subject.inbox(), seed);
    assertEquals(List.of(), run.run().report().violations());
  }
}
