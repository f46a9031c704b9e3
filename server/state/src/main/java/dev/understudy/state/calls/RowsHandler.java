package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.state.machine.PartitionMachine;

/** Runs a command that has no call of the service, and changes nothing but by its outcome. */
interface RowsHandler extends SystemHandler {
  Effect run(Runner by, PartitionMachine machine, Request request);

  @Override
  default Effect screen(Runner by, PartitionMachine machine, Request request) {
    if (by.isClosedByRestore(machine)) {
      return by.refusalOf(machine);
    }
    return request.isWrite() || by.hasRoomForResult() ? run(by, machine, request) : Runner.NO_ROOM;
  }

  @Override
  default boolean onlyUsesRows() {
    return true;
  }
}
