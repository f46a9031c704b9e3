package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.service.DueIndex;
import dev.understudy.service.KeyedStore;
import dev.understudy.service.TimerRow;
import dev.understudy.state.machine.Fire;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.rows.Changes;
import org.jspecify.annotations.Nullable;

/** Runs a timer. */
record FireHandler(Fire fire) implements SystemHandler {
  private static final long RETRY_MILLIS = 3000;

  /** The clock may have gone back since the timer was found due. */
  @Override
  public @Nullable Effect screen(Runner by, PartitionMachine machine, Request request) {
    return request.entry().wallMillis() < fire.atMillis() ? Runner.NO_ROOM : null;
  }

  @Override
  public boolean claim(KeyedStore store) {
    return fire.claim(store);
  }

  /** A call that is to blame would most likely fail again. Any other timer is put off. */
  @Override
  public Effect afterDrop(Runner by, PartitionMachine machine, Request request, Effect dropped) {
    byte[] group = fire.group();
    Changes changes = new Changes();
    TimerRow old =
        TimerRow.ifSet(
            by.latestRows(machine, group).get(fire.name()), fire.atMillis(), fire.call());
    if (old == null) {
      return changes.toEffect(new byte[0]);
    }
    long dueMillis =
        dropped.result().length == 0 ? request.entry().wallMillis() + RETRY_MILLIS : DueIndex.NEVER;
    changes.put(group, fire.name(), new TimerRow(fire.atMillis(), fire.call(), dueMillis).encode());
    changes.delete(DueIndex.group(), new DueIndex.Item(old.dueMillis(), group, fire.name()).key());
    if (dueMillis != DueIndex.NEVER) {
      changes.put(
          DueIndex.group(), new DueIndex.Item(dueMillis, group, fire.name()).key(), new byte[0]);
    }
    by.onChangedOutsideCall(group, DueIndex.group());
    return changes.toEffect(dropped.result());
  }
}
