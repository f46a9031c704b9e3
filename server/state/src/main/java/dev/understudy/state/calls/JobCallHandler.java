package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.service.rows.KeyedStore;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Visit;
import dev.understudy.state.machine.VisitIfThere;
import org.jspecify.annotations.Nullable;

/**
 * Runs a call of a `for-each` or an import. One that fails is passed all the same, and noted. One
 * that is not to blame is sent back.
 */
record JobCallHandler(SystemCommand command, Passing failed) implements SystemHandler {
  interface Passing {
    /** Returns whether the call was the next. */
    boolean pass(SystemRows rows, @Nullable String failure);
  }

  @Override
  public @Nullable Effect screen(Runner by, PartitionMachine machine, Request request) {
    return null;
  }

  @Override
  public boolean keepsItsCall() {
    return true;
  }

  @Override
  public boolean claim(KeyedStore store, Instance instance) {
    return command instanceof VisitIfThere visit
        ? visit.claim(store, instance.schema())
        : command.claim(store);
  }

  @Override
  public Effect afterDrop(Runner by, PartitionMachine machine, Request request, Effect dropped) {
    return dropped.result().length == 0
        ? Runner.NO_ROOM
        : SystemRowChange.of(
            by,
            machine,
            rows ->
                failed.pass(rows, Visit.failureIn(dropped.result()))
                    ? dropped.result()
                    : new byte[0]);
  }
}
