package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.service.SystemRows;
import dev.understudy.state.mail.Backlog;
import dev.understudy.state.mail.OutboxTable;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.work.Invocation;
import java.util.ArrayList;
import java.util.List;

/** The messages of the write that is running. They become rows when it returns. */
final class Outgoing {
  private static final int MOST_BYTES = Effect.MAX_CHANGE_BYTES / 2;

  /**
   * A client retries a write that finds no room ahead of its other calls to the partition. That is
   * right while the backlog moves, and must not last as long as an outage.
   */
  private static final long STUCK_MILLIS = 3000;

  private List<Parcel.Message> messages = List.of();
  private int bytes;

  /** Drops a write that would add to a backlog which has stood still. */
  static final class Stuck extends Invocation.Breach {
    private static final long serialVersionUID = 1;

    Stuck(String what) {
      super(what);
    }
  }

  void add(Parcel.Message message) {
    bytes += message.weightBytes();
    if (bytes > MOST_BYTES) {
      throw new Invocation.Breach("sent over " + (MOST_BYTES >> 20) + " MiB of messages");
    } else if (messages.isEmpty()) {
      messages = new ArrayList<>();
    }
    messages.add(message);
  }

  /** Refusing a delivery could make two partitions wait for each other, so only clients wait. */
  void putInto(SystemRows store, Request sender, CallHost shared) {
    if (!messages.isEmpty()) {
      long fullBytes = sender.handler() == null ? shared.limits.backlogBytes() : Long.MAX_VALUE;
      int partitions = shared.host.events().partitions();
      Backlog full =
          new OutboxTable(store).addUnlessFull(sender.entry(), messages, partitions, fullBytes);
      if (full != null) {
        String what = "met a full backlog for partition " + full.target();
        throw Math.abs(sender.entry().wallMillis() - full.movedMillis()) < STUCK_MILLIS
            ? new StoreCall.Crowded(what)
            : new Stuck(what + ", which is not taking messages");
      }
      messages = List.of();
      bytes = 0;
    }
  }
}
