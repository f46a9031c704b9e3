package dev.understudy.simulation.explore;

import dev.understudy.emulator.SeededRandom;
import dev.understudy.workload.scenario.Scenario;

/**
 * Gives two seeds in three streams. What was drawn as a partition becomes a stream of several, so
 * the managers have as much to place and to move as the scenario was drawn for.
 */
final class StreamDraw {
  private static final int MOST_STREAMS = 48;

  private StreamDraw() {}

  static Scenario addTo(Scenario drawn, long seed) {
    Dice dice = new Dice(SeededRandom.mix(seed, 270));
    if (seed <= ScenarioDraw.LAST_GUARDED_SEED || dice.oneIn(3)) {
      return drawn;
    }
    int streams = Math.min(drawn.fleet().partitions(), MOST_STREAMS);
    int each = streams > 12 ? dice.pick(2, 3) : dice.pick(2, 2, 3, 8, 30);
    int partitions = Math.max(drawn.fleet().partitions(), streams * each + dice.below(streams));
    return drawn
        .with("fleet.partitions", partitions)
        .with("settings.streams", streams)
        .with("settings.store", "disk");
  }
}
