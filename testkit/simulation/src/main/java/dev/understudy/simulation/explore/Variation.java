package dev.understudy.simulation.explore;

import static dev.understudy.env.Nanos.MILLISECOND;

import dev.understudy.emulator.SeededRandom;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Scenario;
import java.util.Comparator;

/**
 * Varies what an incident could not tell exactly: when its faults began and ended, which of several
 * causes made each symptom, and how fast the hardware was.
 */
final class Variation {

  private final Dice dice;
  private final int spreadMillis;

  private Variation(long seed) {
    dice = new Dice(SeededRandom.mix(seed, 79));
    spreadMillis = dice.pick(5, 50, 300, 1000);
  }

  static Scenario of(Scenario incident, long seed) {
    Variation variation = new Variation(seed);
    Dice dice = variation.dice;
    return incident
        .withFaults(
            incident.faults().stream()
                .map(variation::vary)
                .sorted(Comparator.comparingLong(Fault::atNanos))
                .toList())
        .with("fleet.latency", dice.pick("50us", "250us", "2ms"))
        .with("fleet.disk_sync", dice.pick("100us", "1ms", "5ms", "25ms"))
        .with("settings.rare_branches", dice.pick(0.0, 1.0));
  }

  private Fault vary(Fault fault) {
    long at = Math.max(fault.toNanos(), fault.atNanos() + shiftNanos());
    long lasting =
        fault.forNanos() == Fault.NEVER
            ? Fault.NEVER
            : Math.max(MILLISECOND, fault.forNanos() + shiftNanos());
    return switch (fault.kind()) {
      case KILL, POWER_LOSS ->
          Fault.of(at, dice.pick(Fault.Kind.KILL, Fault.Kind.POWER_LOSS), fault.target(), lasting);
      case ISOLATE ->
          Fault.of(at, dice.pick(Fault.Kind.ISOLATE, Fault.Kind.PAUSE), fault.target(), lasting);
      case CUT -> fault.withCut(fault.from(), dice.oneIn(3)).withTimes(at, lasting);
      default -> fault.withTimes(at, lasting);
    };
  }

  private long shiftNanos() {
    return (dice.below(2 * spreadMillis + 1) - spreadMillis) * MILLISECOND;
  }
}
