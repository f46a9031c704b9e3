package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.state.machine.PartitionMachine;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs as a read, with the limits of one, also while the partition is closed. */
record CheckStatesHandler(List<byte[]> states) implements SystemHandler {
  @Override
  public @Nullable Effect screen(Runner by, PartitionMachine machine, Request request) {
    return null;
  }

  @Override
  public boolean runsWhileClosed() {
    return true;
  }
}
