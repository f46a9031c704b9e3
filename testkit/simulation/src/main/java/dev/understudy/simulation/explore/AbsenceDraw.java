package dev.understudy.simulation.explore;

import static dev.understudy.env.Nanos.MILLISECOND;

import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Fault.Kind;
import dev.understudy.workload.scenario.Scenario;
import java.util.Comparator;
import java.util.List;

/**
 * Adds absences that outlast a tiny log, so that differences meet all else that a seed has drawn.
 * Some returns also meet a fault of their own.
 */
final class AbsenceDraw {

  private AbsenceDraw() {}

  static Scenario addTo(Scenario drawn, List<Fault> faults, Dice dice, long stormMillis) {
    for (int at = 1000 + dice.below(1000);
        at < stormMillis - 1000 && at < 20_000;
        at += dice.below(3000)) {
      var node = FaultDraw.targets("node:" + dice.below(drawn.fleet().nodes()));
      int lasting = 1000 + dice.below((int) Math.min(4000, stormMillis - at - 1000) + 1);
      Kind kind = dice.pick(Kind.KILL, Kind.POWER_LOSS, Kind.ISOLATE);
      faults.add(Fault.of(at * MILLISECOND, kind, node, lasting * MILLISECOND));
      at += lasting + dice.below(600);
      if (dice.oneIn(2) && at + 300 < stormMillis) {
        Kind second =
            dice.pick(Kind.POWER_LOSS, Kind.POWER_LOSS, Kind.FULL_DISK, Kind.CORRUPT_STORE);
        long secondNanos = second == Kind.CORRUPT_STORE ? Fault.NEVER : 300 * MILLISECOND;
        faults.add(Fault.of(at * MILLISECOND, second, node, secondNanos));
      }
    }
    faults.sort(Comparator.comparingLong(Fault::atNanos));
    return drawn
        .with("settings.store", "disk")
        .with("settings.copy_delay", "60s")
        .with("settings.segment_bytes", "2KB")
        .with("settings.checkpoint_bytes", "2KB")
        .with("settings.log_bytes", "8KB");
  }
}
