package dev.understudy.simulation.explore;

import static dev.understudy.env.Nanos.MILLISECOND;

import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Fault.Kind;
import dev.understudy.workload.scenario.Fleet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Draws an upgrade of Understudy in any order and at any pace, with second thoughts. */
final class UpgradeDraw {

  private UpgradeDraw() {}

  static void addTo(List<Fault> faults, Dice dice, Fleet fleet, long stormMillis) {
    List<String> names = new ArrayList<>();
    for (int node = 0; node < fleet.nodes(); node++) {
      names.add(dice.below(node + 1), "node:" + node);
    }
    for (int manager = 0; manager < fleet.managers(); manager++) {
      names.add(dice.below(names.size() + 1), "manager:" + manager);
    }
    int gapMillis = (int) stormMillis / names.size() / dice.pick(1, 2, 4);
    for (int i = 0; i < names.size(); i++) {
      faults.add(step(dice, (long) i * gapMillis, Kind.UPGRADE, names.get(i)));
    }
    int lastMillis = (names.size() - 1) * gapMillis;
    for (int left = dice.pick(0, 1, 1, 3); left > 0; left--) {
      String name = dice.from(names);
      // Mostly it races with the enabling.
      long at = dice.oneIn(3) ? dice.below(lastMillis + 1) : lastMillis + dice.below(1200);
      faults.add(step(dice, at, Kind.DOWNGRADE, name));
      if (dice.oneIn(2)) {
        faults.add(step(dice, at + 1 + dice.below(3000), Kind.UPGRADE, name));
      }
    }
    faults.sort(Comparator.comparingLong(Fault::atNanos));
  }

  private static Fault step(Dice dice, long atMillis, Kind kind, String name) {
    return Fault.of(
        atMillis * MILLISECOND, kind, FaultDraw.targets(name), dice.pick(0, 0, 300) * MILLISECOND);
  }
}
