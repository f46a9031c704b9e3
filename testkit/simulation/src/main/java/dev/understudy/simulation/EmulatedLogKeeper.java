package dev.understudy.simulation;

import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment;
import dev.understudy.manager.Manager;
import dev.understudy.manager.ManagerOptions;
import dev.understudy.node.keeper.LogKeeper;
import dev.understudy.protocol.Observer;
import dev.understudy.settings.Tuning;
import dev.understudy.workload.scenario.Settings;
import java.util.function.Consumer;
import java.util.function.Function;

/** The log keeper of one life of a manager, on a side loop of its machine. */
public final class EmulatedLogKeeper {
  private final Machine machine;

  /** What it starts with. A story may put it on a node's host. */
  LogKeeper.Options options;

  private final Function<Environment, Observer> observers;
  private Consumer<Runnable> stop = Runnable::run;

  EmulatedLogKeeper(
      Machine machine,
      ManagerOptions manager,
      Settings settings,
      Function<Environment, Observer> observers) {
    this.machine = machine;
    this.observers = observers;
    options = Tuning.logKeeper(settings, manager);
  }

  /** As in a real process, one that has run before starts at once. */
  void runBeside(Manager manager) {
    if (machine.drive().list().keySet().stream()
        .anyMatch(file -> file.startsWith(LogKeeper.DIRECTORY))) {
      start();
    }
    manager.whenLogKeeperIsNeeded(this::start);
  }

  public void start() {
    machine.startSideLoop(
        LogKeeper.DIRECTORY,
        loop -> {
          LogKeeper keeper = LogKeeper.start(loop, options, observers.apply(loop));
          stop = then -> loop.schedule(0, () -> keeper.stop(then));
        });
  }

  void stop(Runnable then) {
    stop.accept(then);
  }
}
