package dev.understudy.simulation.faults;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.SeededRandom;
import dev.understudy.emulator.World;
import dev.understudy.simulation.Host;
import dev.understudy.workload.scenario.Fault;
import dev.understudy.workload.scenario.Pauses;
import dev.understudy.workload.scenario.Scenario;
import java.time.Duration;

/** Takes processor time from machines that go on working. */
public final class Slowdowns {
  /** What work costs a process that has just started, against a warm one. */
  private static final int COLD_PERCENT = 250;

  private static final int WARMING_STEPS = 30;

  private final World world;
  private final long seed;
  private final long coldStartNanos;

  public Slowdowns(World world, Scenario scenario, long seed) {
    this.world = world;
    this.seed = seed;
    coldStartNanos = scenario.settings().number("cold_start", 0);
  }

  /**
   * The checkers are not told of each pause, or it would excuse the process and start their 15 s
   * again. Gives what ends the pauses.
   */
  Runnable pauseRepeatedly(Fault fault, Host host) {
    Pauses.Machine machine =
        new Pauses.Machine() {
          @Override
          public void after(long nanos, Runnable task) {
            world.after(Duration.ofNanos(nanos), task);
          }

          @Override
          public void pause() {
            host.loops.forEach(Machine::pause);
          }

          @Override
          public void resume() {
            if (host.faults.stream().noneMatch(other -> other.kind() == Fault.Kind.PAUSE)) {
              host.loops.forEach(Machine::resume);
            }
          }
        };
    return fault
        .pauses()
        .start(SeededRandom.mix(seed, fault.atNanos()), host.name.hashCode(), machine);
  }

  void onStarted(Host host) {
    if (coldStartNanos > 0) {
      warm(host, host.life(), WARMING_STEPS);
    }
  }

  private void warm(Host host, int life, int stepsLeft) {
    if (host.life() == life) {
      int percent = 100 + (COLD_PERCENT - 100) * stepsLeft / WARMING_STEPS;
      host.loops.forEach(machine -> machine.scaleProcessorTime(percent));
      if (stepsLeft > 0) {
        world.after(
            Duration.ofNanos(coldStartNanos / WARMING_STEPS),
            () -> warm(host, life, stepsLeft - 1));
      }
    }
  }
}
