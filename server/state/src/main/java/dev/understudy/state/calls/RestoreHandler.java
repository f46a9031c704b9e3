package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.Restoring;

/** Runs a step of a restore, with no other write under way before it or behind it. */
record RestoreHandler(RestoreStep step) implements SystemHandler {
  @Override
  public Effect screen(Runner by, PartitionMachine machine, Request request) {
    if (!request.isWrite()) {
      return Restoring.report(machine);
    } else if (by.lastPendingIndex() != 0 || !(request.mayGrow() || step.givesUp())) {
      return Runner.NO_ROOM;
    }
    Effect effect = Restoring.run(machine, step, request.write());
    if (effect.kind() == Effect.Kind.RAN) {
      by.onRestoreStep();
    }
    return effect;
  }
}
