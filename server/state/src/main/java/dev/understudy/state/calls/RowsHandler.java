package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.state.machine.PartitionMachine;

/** Runs a command that has no call of the service, and changes nothing but by its outcome. */
interface RowsHandler extends SystemHandler {
  Effect run(Runner by, PartitionMachine machine, Request request);

  @Override
  default Effect screen(Runner by, PartitionMachine machine, Request request) {
    return by.isClosedByRestore(machine) ? by.refusalOf(machine) : run(by, machine, request);
  }

  @Override
  default boolean onlyUsesRows() {
    return true;
  }
}
