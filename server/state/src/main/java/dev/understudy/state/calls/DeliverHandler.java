package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.service.KeyedStore;
import dev.understudy.service.TimerTable;
import dev.understudy.state.machine.Deliver;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.mail.Marks;
import dev.understudy.state.mail.Parcel;
import org.jspecify.annotations.Nullable;

/** Runs a message. One whose call does not run is taken all the same, and kept as a timer is. */
record DeliverHandler(Deliver deliver) implements SystemHandler {
  /** A nearly full partition leaves its messages with their senders, whose outboxes are bounded. */
  @Override
  public @Nullable Effect screen(Runner by, PartitionMachine machine, Request request) {
    return request.mayGrow() ? null : Runner.NO_ROOM;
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
    Parcel.Message message = deliver.message();
    return Amendment.of(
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
                  FireHandler.retryOf(request));
          return dropped.result();
        });
  }
}
