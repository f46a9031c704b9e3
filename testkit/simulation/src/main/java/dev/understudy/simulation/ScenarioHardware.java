package dev.understudy.simulation;

import dev.understudy.emulator.Hardware;
import dev.understudy.emulator.Prices;
import dev.understudy.env.Work;
import dev.understudy.workload.scenario.Fleet;
import dev.understudy.workload.scenario.Scenario;
import dev.understudy.workload.scenario.Settings;

/** The machines and the prices of work that a scenario describes. */
final class ScenarioHardware {
  private ScenarioHardware() {}

  static Hardware of(Scenario scenario) {
    Fleet fleet = scenario.fleet();
    return new Hardware(
        fleet.latencyNanos(),
        fleet.networkMbit(),
        fleet.rackUplinkMbit(),
        fleet.diskSyncNanos(),
        fleet.diskMbPerSecond(),
        new Prices(work -> price(scenario.settings(), work)));
  }

  private static long price(Settings settings, Work work) {
    long measured = Prices.MEASURED.nanos(work, work.lot());
    long usual = work == Work.FRAME ? settings.number("message_cpu", measured) : measured;
    return settings.number(work.setting(), usual) * settings.number("cpu_percent", 100) / 100;
  }
}
