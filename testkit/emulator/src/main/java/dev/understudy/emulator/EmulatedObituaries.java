package dev.understudy.emulator;

import dev.understudy.env.Address;
import dev.understudy.env.Obituaries;
import java.util.List;
import java.util.function.LongConsumer;

/** One process's companion. Its datagrams are lost where any packet would be. */
final class EmulatedObituaries implements Obituaries {
  /** From a death until the companion has seen it. */
  private static final long NOTICE_NANOS = 10_000_000;

  private final EmulatedProcess process;
  private final Machine machine;
  private final long seal;
  private List<Address> readers = List.of();
  private LongConsumer listener = ended -> {};

  EmulatedObituaries(EmulatedProcess process) {
    this.process = process;
    machine = process.machine;
    seal =
        SeededRandom.mix(
                SeededRandom.mix(machine.world.seed(), machine.index()), machine.clock().nanos())
            | 1;
  }

  @Override
  public long seal() {
    return machine.hasCompanion ? seal : NO_SEAL;
  }

  @Override
  public void sendTo(List<Address> next) {
    readers = next;
  }

  @Override
  public void listen(LongConsumer onEnded) {
    listener = onEnded;
  }

  void onEnded() {
    if (!readers.isEmpty()
        && machine.powered
        && machine.hasCompanion
        && !process.rarely("a companion dies with its process")) {
      int powerLosses = machine.powerLosses;
      machine.schedule(
          NOTICE_NANOS,
          Event.of(
              () -> {
                if (machine.powerLosses == powerLosses) {
                  send();
                }
              }));
    }
  }

  private void send() {

    for (Address address : readers) {
      Machine reader = machine.world.fabric.find(address);
      if (reader != null
          && machine.world.fabric.carries(machine, reader, 0)
          && machine.random.nextDouble() >= machine.packetLoss + reader.packetLoss) {
        new Endpoint(machine, reader, null).sendObituary(seal);
      }
    }
  }

  static void deliver(Machine reader, long seal) {
    EmulatedProcess hearing = reader.process;
    if (hearing != null && !reader.portClosed) {
      hearing.wake(() -> hearing.sockets.obituaries.listener.accept(seal));
    }
  }
}
