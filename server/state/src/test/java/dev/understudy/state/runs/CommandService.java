package dev.understudy.state.runs;

import dev.understudy.api.Store;
import dev.understudy.service.Service;
import dev.understudy.service.StateMachine;
import java.util.function.BiFunction;

/** A service that does the same with a command, whether it is a write or a read. */
abstract class CommandService implements Service {
  private final BiFunction<Store, byte[], byte[]> commands;

  CommandService(BiFunction<Store, byte[], byte[]> commands) {
    this.commands = commands;
  }

  @Override
  public boolean usesStore() {
    return true;
  }

  @Override
  public StateMachine open(Store store) {
    return new StateMachine() {
      @Override
      public byte[] write(byte[] command, long wallMillis, long seed) {
        return commands.apply(store, command);
      }

      @Override
      public byte[] read(byte[] command) {
        return commands.apply(store, command);
      }
    };
  }

  @Override
  public byte[] schema() {
    return new byte[0];
  }

  @Override
  public Gate gate(byte[] enabledSchema, int partitions) {
    return (command, write, partition) -> null;
  }
}
