package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.service.DueIndex;
import dev.understudy.service.KeyedStore;
import dev.understudy.service.SystemGroups;
import dev.understudy.service.TimerRow;
import dev.understudy.state.machine.Fire;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.rows.Changes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Runs a timer. */
record FireHandler(Fire fire) implements SystemHandler {
  /** The clock may have gone back since the timer was found due. */
  @Override
  public @Nullable Effect screen(Runner by, PartitionMachine machine, Request request) {
    return request.entry().wallMillis() < fire.atMillis() ? Runner.NO_ROOM : null;
  }

  @Override
  public boolean claim(KeyedStore store) {
    return fire.claim(store);
  }

  /** It would most likely fail again, so it leaves the index and stays only to be seen. */
  @Override
  public Effect afterDrop(Runner by, PartitionMachine machine, Effect dropped) {
    byte[] key = by.shared.host.service().keyOf(fire.call(), 0, fire.call().length);
    byte[] group = SystemGroups.ofKey(key, SystemGroups.Space.TIMERS);
    Changes changes = new Changes();
    if (!Arrays.equals(by.latestRows(machine, group).get(fire.name()), fire.timer().encode())) {
      return changes.toEffect(new byte[0]);
    }
    changes.put(group, fire.name(), new TimerRow(fire.atMillis(), fire.call(), true).encode());
    changes.delete(DueIndex.group(), new DueIndex.Item(fire.atMillis(), group, fire.name()).key());
    // An instance knows only of the changes that its own calls make.
    by.forgetInstance();
    return changes.toEffect(dropped.result());
  }
}
