package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.SystemCommand;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link SystemCommand} on the primary's worker. One that has a call of the service goes
 * the way of any write, and in a heap service shares a save with others.
 */
interface SystemHandler {
  /** Its outcome, or null if that takes a run of its call. */
  @Nullable Effect screen(Runner by, PartitionMachine machine, Request request);

  /** An upgrade is no request, and has an {@link UpgradeJob}. */
  static SystemHandler of(SystemCommand command) {
    if (command instanceof RestoreStep step) {
      return new RestoreHandler(step);
    }
    throw new IllegalArgumentException(command + " is not run as a request");
  }
}
