package dev.understudy.cli.drill;

import dev.understudy.cli.cluster.Linux;
import dev.understudy.cli.cluster.LocalCluster;
import dev.understudy.cli.cluster.LocalProcess;
import dev.understudy.process.FaultFile;
import dev.understudy.process.support.Json;
import dev.understudy.process.support.Waiting;
import dev.understudy.runtime.disk.BootFiles;
import dev.understudy.runtime.faults.Conditions;
import dev.understudy.workload.scenario.Fault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * One process of a drill. Faults may overlap, so it comes back only when the last that holds it
 * down is undone.
 */
final class DrillProcess {
  private static final Fault POWER_OFF = Fault.of(0, Fault.Kind.POWER_LOSS, List.of(), Fault.NEVER);
  private static final int FLIPPED_BITS = 3;
  private static final int FLIP_ATTEMPTS = 1000;

  final LocalProcess process;
  final MachineFaults machineFaults;
  private final LocalCluster cluster;
  private final List<LocalProcess> alone;
  private int holds;
  private int pauses;
  private boolean powerIsOff;

  /** Whether a fault gave it good reason to stop by itself. */
  private boolean mayHalt;

  DrillProcess(LocalCluster cluster, LocalProcess process, long linkMbit) {
    this.cluster = cluster;
    this.process = process;
    alone = List.of(process);
    machineFaults = new MachineFaults(process.isNode() ? linkMbit : 0, this::tell);
  }

  private void tell(Conditions conditions) {
    try {
      Files.createDirectories(process.faultFile().getParent());
      // No sync: a busy disk would make the fault late.
      Path draft = Files.writeString(Path.of(process.faultFile() + ".new"), Json.line(conditions));
      Files.move(draft, process.faultFile(), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Keeps it from being started until {@link #release}. */
  synchronized void hold() {
    holds++;
  }

  synchronized void stop(String signal) {
    hold();
    LocalProcess.stop(pauses > 0 || powerIsOff ? "KILL" : signal, alone);
  }

  /** The process stays, frozen, so that its connections go silent instead of being reset. */
  synchronized void losePower() {
    hold();
    if (!powerIsOff && process.isRunning()) {
      freezeWithoutPower();
    }
    loseProofs();
  }

  void loseProofs() {
    BootFiles.ofThisMachine().forget(process.directory());
  }

  private void freezeWithoutPower() {
    Runnable undo = machineFaults.suffer(POWER_OFF);
    if (pauses > 0) {
      LocalProcess.signal("CONT", alone);
    }
    while (process.isRunning() && !Files.exists(FaultFile.powerOffMark(process.faultFile()))) {
      Waiting.millis(2);
    }
    LocalProcess.signal("STOP", alone);
    powerIsOff = true;
    undo.run();
  }

  synchronized void release() {
    holds--;
    revive();
  }

  /** Starts it again unless something holds it down. */
  synchronized void revive() {
    if (holds > 0) {
      return;
    }
    if (powerIsOff) {
      LocalProcess.stop("KILL", alone);
      powerIsOff = false;
    }
    try {
      Files.deleteIfExists(FaultFile.powerOffMark(process.faultFile()));
      if (!cluster.start(alone).isEmpty() && pauses > 0) {
        LocalProcess.signal("STOP", alone);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  synchronized void pause() {
    pauses++;
    LocalProcess.signal("STOP", alone);
  }

  synchronized void resume() {
    if (--pauses == 0 && !powerIsOff) {
      LocalProcess.signal("CONT", alone);
    }
  }

  /** The process is frozen meanwhile, so that the copy shows one moment. */
  synchronized void snapshot(long scenarioNanos) {
    if (Files.exists(process.directory()) && !Files.exists(snapshotAt(scenarioNanos))) {
      pause();
      Linux.run(
          "cp",
          "-a",
          "--reflink=auto",
          process.directory().toString(),
          snapshotAt(scenarioNanos).toString());
      resume();
    }
  }

  synchronized void wipe() {
    mayHalt = true;
    Linux.deleteTree(process.directory());
  }

  synchronized void rollBack(long scenarioNanos) {
    wipe();
    if (Files.exists(snapshotAt(scenarioNanos))) {
      Linux.run(
          "cp",
          "-a",
          "--reflink=auto",
          snapshotAt(scenarioNanos).toString(),
          process.directory().toString());
    }
  }

  private Path snapshotAt(long scenarioNanos) {
    return Path.of(process.directory() + ".at-" + scenarioNanos);
  }

  synchronized void excuseHalting() {
    mayHalt = true;
  }

  /** Flips bits in bytes that are in use, since most of a preallocated file is zeros. */
  synchronized void corrupt(RandomGenerator random) {
    mayHalt = true;
    List<Path> files = DataFiles.under(process.directory());
    for (int flipped = 0, tried = 0;
        flipped < FLIPPED_BITS && tried < FLIP_ATTEMPTS && !files.isEmpty();
        tried++) {
      flipped += DataFiles.flipUsedBit(files.get(random.nextInt(files.size())), random) ? 1 : 0;
    }
  }

  /** Fails if it has stopped for no reason that the scenario gave. */
  synchronized void requireAlive() {
    if (holds == 0 && !mayHalt) {
      process.requireRunning();
    }
  }
}
