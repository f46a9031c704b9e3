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
    if (seed <= ScenarioDraw.LAST_GUARDED_SEED) {
      return drawn.with("settings.streams", 0);
    }
    return (dice.oneIn(3) ? drawn.with("settings.streams", 0) : withStreams(drawn, dice))
        .with("settings.leave_out", new Dice(SeededRandom.mix(seed, 2701)).oneIn(2));
  }

  /**
   * Half of the seeds regroup, whether they begin with streams or gather lone partitions. The roles
   * are evened out afterwards, so it is not for scenarios in which none may move.
   */
  static Scenario withRegroupings(Scenario drawn, long seed) {
    Dice dice = new Dice(SeededRandom.mix(seed, 271));
    return seed <= ScenarioDraw.LAST_GUARDED_SEED || dice.oneIn(2)
        ? drawn
        : drawn.with("settings.regroup", dice.pick(1, 1, 2, 4)).with("settings.store", "disk");
  }

  private static Scenario withStreams(Scenario drawn, Dice dice) {
    int streams = Math.min(drawn.fleet().partitions(), MOST_STREAMS);
    int each = streams > 12 ? dice.pick(2, 3) : dice.pick(2, 2, 3, 8, 30);
    int partitions = Math.max(drawn.fleet().partitions(), streams * each + dice.below(streams));
    return drawn
        .with("fleet.partitions", partitions)
        .with("settings.streams", streams)
        .with("settings.store", "disk");
  }
}
