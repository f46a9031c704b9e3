package dev.understudy.simulation.check;

import dev.understudy.emulator.SeededRandom;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.state.machine.SystemCommand;
import java.util.Objects;

/** Gives the system's writes ids, by which the checkers know them as they do those of clients. */
public final class SystemWrites {
  private SystemWrites() {}

  /** An entry's write. If the system made it, its id follows from its place in the log. */
  public static Write named(int partition, Entry entry) {
    Write write = Objects.requireNonNull(entry.write());
    return SystemCommand.isIn(write)
        ? new Write(
            SeededRandom.mix(SeededRandom.mix(partition, 1), entry.term()),
            entry.index(),
            0,
            0,
            write.command())
        : write;
  }
}
