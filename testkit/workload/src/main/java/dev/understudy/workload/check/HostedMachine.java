package dev.understudy.workload.check;

import dev.understudy.service.ForwardingMachine;
import dev.understudy.service.StateMachine;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a service's code as a node does, where no call meets the interrupt flag of an earlier one.
 */
public final class HostedMachine extends ForwardingMachine {
  private final Watcher watcher;

  /** It hears of each call on the thread that makes it. */
  public interface Watcher {
    Watcher NONE = new Watcher() {};

    /** The command is null for a save or a load. */
    default void onBegun(byte @Nullable [] command) {}

    default void onEnded() {}
  }

  public HostedMachine(StateMachine machine, Watcher watcher) {
    super(machine);
    this.watcher = watcher;
  }

  @Override
  public byte[] write(byte[] command, long wallMillis, long seed) {
    return watched(command, () -> super.write(command, wallMillis, seed));
  }

  @Override
  public byte[] read(byte[] command) {
    return watched(command, () -> super.read(command));
  }

  @Override
  public byte[] saveState() {
    return watched(null, super::saveState);
  }

  @Override
  public void loadState(byte[] saved) {
    var unused =
        watched(
            null,
            () -> {
              super.loadState(saved);
              return saved;
            });
  }

  private <T> T watched(byte @Nullable [] command, Supplier<T> code) {
    watcher.onBegun(command);
    try {
      return code.get();
    } finally {
      end();
    }
  }

  private void end() {
    watcher.onEnded();
    var unused = Thread.interrupted();
  }
}
