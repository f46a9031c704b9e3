package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.service.rows.KeyedStore;
import dev.understudy.service.rows.TimerTable;
import dev.understudy.state.machine.Deliver;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.mail.Marks;
import dev.understudy.state.mail.Parcel;
import org.jspecify.annotations.Nullable;

/** Runs a message. One whose call does not run is taken all the same, and kept as a timer is. */
record DeliverHandler(Deliver deliver) implements SystemHandler {

  @Override
  public @Nullable Effect screen(Runner by, PartitionMachine machine, Request request) {
    return null;
  }

  @Override
  public int freedBytes() {
    return deliver.freesRoom() ? deliver.message().weightBytes() : 0;
  }

  @Override
  public boolean keepsItsCall() {
    return true;
  }

  @Override
  public boolean claim(KeyedStore store, Instance instance) {
    return deliver.claim(store, instance.marks());
  }

  @Override
  public Effect afterDrop(Runner by, PartitionMachine machine, Request request, Effect dropped) {
    if (!request.mayGrow()) {
      // Keeping it here would take room, so it stays with its sender.
      return Runner.NO_ROOM;
    }
    Parcel.Message message = deliver.message();
    return SystemRowChange.of(
        by,
        machine,
        rows -> {
          Marks marks = by.instance(machine).marks();
          if (!deliver.take(rows, marks)) {
            return new byte[0];
          }
          marks.save(rows);
          new TimerTable(rows, TimerTable.groupOf(message.to()))
              .keep(
                  message.from(),
                  message.call(),
                  FireHandler.failureIn(dropped),
                  request.entry().wallMillis(),
                  FireHandler.retryOf(request));
          return dropped.result();
        });
  }
}
