package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.service.SystemRows;
import dev.understudy.state.mail.Backlog;
import dev.understudy.state.mail.OutboxTable;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.work.Invocation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
    OutboxTable outbox = new OutboxTable(store);
    int partitions = shared.host.events().partitions();
    Backlog full =
        outbox.addUnlessFull(
            sender.entry(),
            messages,
            partitions,
            fullBytesFor(sender.handler(), shared.limits.backlogBytes()));
    if (full != null) {
      String what = "met a full backlog for partition " + full.target();
      if (Math.abs(sender.entry().wallMillis() - full.movedMillis()) < STUCK_MILLIS) {
        throw new StoreCall.Crowded(what);
      } else if (sender.handler() == null) {
        throw new Stuck(what + ", which is not taking messages");
      }
      // A partition that is down must not delay the messages behind this one.
      outbox.addUnlessFull(sender.entry(), messages, partitions, Long.MAX_VALUE);
    }
    messages = List.of();
    bytes = 0;
  }

  /**
   * A message waits only for a backlog that is larger than the one from which it comes. That cannot
   * hold all the way round a cycle, so the largest always moves.
   */
  private static long fullBytesFor(@Nullable SystemHandler sender, long limitBytes) {
    if (sender instanceof DeliverHandler message && message.deliver().backlogBytes() > 0) {
      return Math.max(limitBytes, limitBytes + message.deliver().backlogBytes());
    }
    return sender == null ? limitBytes : Long.MAX_VALUE;
  }
}
