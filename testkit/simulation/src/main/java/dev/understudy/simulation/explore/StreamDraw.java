package dev.understudy.simulation.explore;

import dev.understudy.emulator.SeededRandom;
import dev.understudy.manager.ClusterPlan;
import dev.understudy.workload.scenario.Fleet;
import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.Settings;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Gives two seeds in three streams. What was drawn as a partition becomes a stream of several, so
 * the managers have as much to place and to move as the scenario was drawn for.
 */
final class StreamDraw {
  private static final int MOST_STREAMS = 48;

  /** A crowd has some fifty times the configurations, and each fault changes them all. */
  private static final long CROWDED_EVENTS_TIMES = 5;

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

  /**
   * The same with so many partitions that it gets streams by its size, and with no other setting
   * that concerns them. Its data stays as large as it was drawn.
   */
  static Scenario crowded(Scenario drawn, long seed) {
    Fleet fleet = drawn.fleet();
    int loops = fleet.nodes() * fleet.loops();
    int partitions = loops;
    while (new ClusterPlan(partitions, fleet.replicas(), loops).usualStreams() == 0) {
      partitions += loops;
    }
    partitions += new Dice(SeededRandom.mix(seed, 2702)).below(partitions / 4);
    Map<String, Object> settings = new TreeMap<>(drawn.settings().values());
    settings.keySet().removeAll(List.of("streams", "regroup", "leave_out", "store"));
    settings.put("auto_streams", true);
    settings.computeIfPresent("max_events", (key, most) -> CROWDED_EVENTS_TIMES * (Long) most);
    return drawn
        .withSettings(new Settings(settings))
        .with("fleet.partitions", partitions)
        .with("fleet.ballast", fleet.ballastBytes() * fleet.partitions() / partitions + "B");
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
