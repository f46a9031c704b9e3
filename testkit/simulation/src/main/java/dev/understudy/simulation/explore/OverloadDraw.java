package dev.understudy.simulation.explore;

import dev.understudy.emulator.SeededRandom;
import dev.understudy.workload.scenario.Scenario;
import java.time.Duration;

/**
 * Draws several times the load that a small cluster can carry, from clients with a time-out. Every
 * fault ends, so the cluster must be back to normal soon after the load is.
 */
final class OverloadDraw {
  /** About what three nodes carry, with calls so slow that an overload is quick to emulate. */
  private static final int PEAK = 1500;

  /** The run goes on for so long beside the timers and messages that an overload has left. */
  private static final int LATER_CALLS_SECONDS = 15;

  private static final int FEW_USERS = 20;

  private OverloadDraw() {}

  static boolean isFor(long seed) {
    return seed % 100 >= 95;
  }

  static Scenario draw(long seed) {
    Dice dice = new Dice(SeededRandom.mix(seed, 1));
    int nodes = dice.pick(3, 3, 4, 5);
    int peak = PEAK * nodes / 3;
    int millis = dice.pick(5000, 7000);
    boolean faulty = dice.oneIn(2);
    String toml =
        """
        [fleet]
        nodes = %s
        racks = %s
        partitions = %s
        [workload]
        users = 2000
        clients = %s
        rate = %s
        timeout = "%s"
        duration = "%sms"
        keep = 20
        [settings]
        store = "%s"
        cpu_call = "2ms"
        [[burst]]
        rate = %s
        for = "%sms"
        users = %s
        """
            .formatted(
                nodes,
                nodes,
                dice.pick(3, 12, 60, 300),
                dice.pick(1, 2, 4, 16),
                peak / 10,
                dice.pick("500ms", "1s", "1s", "5s", "30s"),
                millis + (faulty ? 15_000 : 4000),
                dice.pick("memory", "disk"),
                peak * dice.pick(2, 2, 4, 10),
                millis,
                dice.pick(1, FEW_USERS, 2000, 2000));
    Scenario drawn =
        StreamDraw.addTo(Scenario.parse(faulty ? toml + fault(dice, millis) : toml), seed);

    if (drawn.bursts().get(0).users() == drawn.workload().users() && dice.oneIn(4)) {
      drawn =
          ScenarioDraw.withAllFeatures(drawn)
              .with(
                  "workload.duration",
                  Duration.ofNanos(drawn.workload().durationNanos())
                      .plusSeconds(LATER_CALLS_SECONDS));
    }
    drawn = drawn.withLimit("settled_s", faulty ? 10 : 1);
    if (faulty) {
      return StreamDraw.withRegroupings(drawn, seed);
    }
    // Among more than three, a few keys may leave a node with room. Each may then move once, which
    // is two changes.
    int moves = Math.min(FEW_USERS, 2 * drawn.fleet().partitions());
    int changes = drawn.bursts().get(0).users() == FEW_USERS && nodes > 3 ? 2 * moves : 0;
    return drawn.withLimit("under_replicated_s", 0).withLimit("reconfigurations", changes);
  }

  /** One that ends soon. */
  static String fault(Dice dice, int withinMillis) {
    return """
        [[fault]]
        at = "%sms"
        do = "%s"
        target = "%s"
        for = "%s"
        """
        .formatted(
            dice.below(withinMillis),
            dice.pick("kill", "power_loss", "pause", "isolate", "restart"),
            dice.pick("primary:u0", "primary:u0", "backup:u0", "manager:leader"),
            dice.pick("100ms", "1s", "3s"));
  }
}
