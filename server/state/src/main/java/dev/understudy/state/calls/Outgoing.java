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

  void putInto(SystemRows store, Request sender, CallHost shared) {
    if (messages.isEmpty()) {
      return;
    }
    Backlog full =
        new OutboxTable(store)
            .addUnlessFull(
                sender.entry(),
                messages,
                shared.host.events().partitions(),
                backlog -> isFull(backlog, sender, shared));
    if (full != null) {
      String what = "met a full backlog for partition " + full.target();
      throw sender.handler() == null && isStuck(full, sender)
          ? new Stuck(what + ", which is not taking messages")
          : new StoreCall.Crowded(what);
    }
    messages = List.of();
    bytes = 0;
  }

  /**
   * A message waits only for a backlog that is larger than the one from which it comes. That cannot
   * hold all the way round a cycle, so the largest always moves.
   */
  private static boolean isFull(Backlog backlog, Request sender, CallHost shared) {
    long limitBytes = shared.limits.backlogBytes();
    if (sender.handler() instanceof DeliverHandler message
        && message.deliver().backlogBytes() > 0) {
      long excessBytes = backlog.bytes() - message.deliver().backlogBytes();
      // A partition that is down must not delay the messages behind this one, while there is room.
      boolean mayWait =
          isStuck(backlog, sender)
              ? shared.host.events().isShortOfSpace()
              : !message.deliver().isOverdue();
      return mayWait && excessBytes >= limitBytes;
    }
    return sender.handler() == null && backlog.bytes() >= limitBytes;
  }

  private static boolean isStuck(Backlog backlog, Request sender) {
    return Math.abs(sender.entry().wallMillis() - backlog.movedMillis()) >= STUCK_MILLIS;
  }
}
