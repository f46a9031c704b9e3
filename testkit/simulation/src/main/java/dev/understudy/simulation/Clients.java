package dev.understudy.simulation;

import dev.understudy.client.Client;
import dev.understudy.client.ClientSettings;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment;
import dev.understudy.workload.load.Load;
import dev.understudy.workload.load.LoadDriver;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The client machines, which go through the workload's phases together. */
final class Clients {
  private final List<@Nullable LoadDriver> drivers = new ArrayList<>();
  private final List<Environment> environments = new ArrayList<>();
  private final EmulatedCluster cluster;
  private int busy;

  /** The phase that a client joins when it starts late. */
  private @Nullable BiConsumer<LoadDriver, Runnable> current;

  Clients(EmulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Starts them all at once, knowing no route, but for those that join later. */
  void start(int count, Load load, @Nullable EventReaders readers) {
    drivers.addAll(Collections.nCopies(count, null));
    environments.addAll(Collections.nCopies(count, null));
    ClientSettings settings = ClientSettings.DEFAULTS.withTimeoutNanos(Long.MAX_VALUE);
    for (int each = 0; each < count; each++) {
      int index = each;
      boolean started =
          cluster.startClient(
              (loop, machine, env) -> {
                environments.set(index, env);
                Client[] client = new Client[1];
                Runnable ready =
                    () -> {
                      LoadDriver driver = load.driver(index, env, client[0], machine::trueNanos);
                      machine.tell(() -> onReady(index, driver));
                      if (readers != null) {
                        readers.join(index, machine, env, client[0]);
                      }
                    };
                client[0] = Client.start(env, cluster.managerAddresses, settings, ready);
                return Runnable::run;
              });
      busy += started ? 1 : 0;
    }
  }

  private void onReady(int index, LoadDriver driver) {
    drivers.set(index, driver);
    if (current == null) {
      busy--;
    } else {
      begin(index, current);
    }
  }

  /** The first that has started stands in for those that have not. */
  void preload() {
    List<Integer> absent =
        IntStream.range(0, drivers.size()).filter(at -> drivers.get(at) == null).boxed().toList();
    LoadDriver first = drivers.stream().filter(Objects::nonNull).findFirst().orElse(null);
    begin((driver, done) -> driver.preloadAlsoFor(driver.equals(first) ? absent : List.of(), done));
  }

  /** Has each client begin a phase, which calls back at its end. */
  void begin(BiConsumer<LoadDriver, Runnable> phase) {
    current = phase;
    for (int index = 0; index < drivers.size(); index++) {
      begin(index, phase);
    }
  }

  private void begin(int index, BiConsumer<LoadDriver, Runnable> phase) {
    LoadDriver driver = drivers.get(index);
    if (driver != null) {
      busy++;
      Machine machine = cluster.clients.get(index).loops.get(0);
      Objects.requireNonNull(environments.get(index))
          .schedule(0, () -> phase.accept(driver, () -> machine.tell(() -> busy--)));
    }
  }

  void killActors(int index) {
    LoadDriver driver = drivers.get(index);
    if (driver != null) {
      driver.killActors();
    }
  }

  boolean areDone() {
    return busy == 0;
  }

  boolean areAllReady() {
    return !drivers.contains(null);
  }
}
