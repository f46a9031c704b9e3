package dev.understudy.emulator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.env.BootMemory;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class BootMemoryTest {
  @Test
  void itOutlivesAProcessButNotABoot() {
    assertEquals(1, bytesAfter(Machine::kill));
    assertEquals(1, bytesAfter(machine -> machine.restore(machine.drive().snapshot())));
    assertEquals(0, bytesAfter(Machine::powerLoss));
    assertEquals(0, bytesAfter(Machine::reboot));
    assertEquals(0, bytesAfter(Machine::wipe));
    assertEquals(0, bytesAfter(machine -> machine.rollback(machine.drive().snapshot())));
    assertEquals(0, bytesAfter(Machine::loseBootMemory));
  }

  private static int bytesAfter(Consumer<Machine> fault) {
    Machine machine = new World(1).add("m");
    BootMemory memory = machine.start().bootMemory();
    memory.store(new byte[] {1}, 1);
    fault.accept(machine);
    machine.kill();
    return machine.start().bootMemory().atStart().length;
  }
}
