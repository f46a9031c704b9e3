package dev.understudy.simulation.explore;

import static dev.understudy.env.Nanos.MILLISECOND;

import dev.understudy.emulator.SeededRandom;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Scenario;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Kills clients early in a workload, which cuts an application's actions short. */
final class ClientKills {

  private ClientKills() {}

  static Scenario addTo(Scenario scenario, long seed) {
    Dice dice = new Dice(SeededRandom.mix(seed, 171));
    // Later ones would fall into the calm in which P4 is judged.
    int stormMillis =
        (int) Math.max(1, Math.min(scenario.workload().durationNanos() / 2 / MILLISECOND, 3000));
    List<Fault> faults = new ArrayList<>(scenario.faults());
    for (int left = dice.pick(0, 1, 3, 6); left > 0; left--) {
      String client = "client:" + dice.below(scenario.workload().clients());
      faults.add(
          Fault.of(
              dice.below(stormMillis) * MILLISECOND,
              Fault.Kind.KILL,
              FaultDraw.targets(client),
              dice.pick(10, 300) * MILLISECOND));
    }
    faults.sort(Comparator.comparingLong(Fault::atNanos));
    return scenario.withFaults(faults);
  }
}
