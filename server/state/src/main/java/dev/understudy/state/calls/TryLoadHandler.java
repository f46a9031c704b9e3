package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.state.machine.PartitionMachine;
import org.jspecify.annotations.Nullable;

/** Goes the way of a read up to its call, also while the partition is closed. */
record TryLoadHandler() implements SystemHandler {
  @Override
  public @Nullable Effect screen(Runner by, PartitionMachine machine, Request request) {
    return by.shared.host.service().usesStore() ? Runner.BLAMELESS : null;
  }

  @Override
  public boolean runsWhileClosed() {
    return true;
  }
}
