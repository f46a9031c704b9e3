package dev.understudy.simulation.faults;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.workload.scenario.Fault;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The images to which disks are rolled back. */
final class DiskImages {
  private final World world;
  private final Map<Long, List<Drive.Snapshot>> images = new HashMap<>();

  DiskImages(World world) {
    this.world = world;
  }

  /** Which machines a rollback hits is known only when it fires, so every disk is kept. */
  void takeImages(long scenarioNanos) {
    images.computeIfAbsent(
        scenarioNanos,
        key -> world.machines().stream().map(machine -> machine.drive().snapshot()).toList());
  }

  void rollBack(Machine machine, Fault fault) {
    Drive.Snapshot image = Objects.requireNonNull(images.get(fault.toNanos())).get(machine.index());
    if (fault.reboot()) {
      machine.rollback(image);
    } else {
      machine.restore(image);
    }
  }
}
