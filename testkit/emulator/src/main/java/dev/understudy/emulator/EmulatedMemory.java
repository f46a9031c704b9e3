package dev.understudy.emulator;

import dev.understudy.env.BootMemory;
import java.util.Arrays;
import java.util.Objects;

/** One process's view of its machine's boot memory. */
final class EmulatedMemory implements BootMemory {
  private final EmulatedProcess process;
  private final Machine machine;
  private final byte[] atStart;
  private final int lossesAtStart;

  EmulatedMemory(EmulatedProcess process) {
    this.process = process;
    machine = process.machine;
    atStart = machine.bootMemory.getOrDefault(process.directory, new byte[0]);
    lossesAtStart = machine.bootMemoryLosses;
  }

  @Override
  public byte[] atStart() {
    return atStart.clone();
  }

  @Override
  public void store(byte[] bytes, int length) {
    Objects.checkIndex(length, MAX_BYTES + 1);
    if (process.alive && machine.bootMemoryLosses == lossesAtStart) {
      machine.bootMemory.put(process.directory, Arrays.copyOf(bytes, length));
    }
  }
}
