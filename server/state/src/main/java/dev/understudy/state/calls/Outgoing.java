package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.rows.KeptMessage;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.state.mail.Backlog;
import dev.understudy.state.mail.BlockedKeys;
import dev.understudy.state.mail.OutboxTable;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.work.Invocation;
import java.util.ArrayList;
import java.util.List;

/** The messages of the write that is running. They become rows when it returns. */
final class Outgoing {
  private static final int MOST_BYTES = Effect.MAX_CHANGE_BYTES / 2;

  /** Timers wait only at so many times the limit, since callers leave a backlog just at it. */
  private static final int TIMERS_FACTOR = 4;

  private List<Parcel.Message> messages = List.of();
  private int bytes;

  /** Drops a write, or puts off a timer, that would add to a backlog which has stood still. */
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

  int bytes() {
    return bytes;
  }

  void putInto(SystemRows store, Request sender, CallHost shared) {
    if (messages.isEmpty()) {
      return;
    }
    BlockedKeys blockedKeys = shared.host.events().blockedKeys();
    if (blockedKeys.holdsAny() && mayBeHeld(sender)) {
      requireNoneHeld(blockedKeys, shared.host.events().partitions());
    }
    if (blockedKeys.hasFullTargets() && mayBeHeld(sender)) {
      requireNoneFull(blockedKeys, sender, shared.host.events().partitions());
    }
    Backlog full =
        new OutboxTable(store)
            .addUnlessFull(
                sender.entry(),
                messages,
                shared.host.events().partitions(),
                backlog -> isFull(backlog, sender, shared),
                shared.host.events().level() < Levels.THIRD ? 0 : shared.limits.backlogBytes());
    if (full != null) {
      String what = "met a full backlog for partition " + full.target();
      throw mayBeHeld(sender) && isStuck(full, sender)
          ? new Stuck(what + ", which is not taking messages")
          : new StoreCall.Crowded(what);
    }
    messages = List.of();
    bytes = 0;
  }

  private void requireNoneFull(BlockedKeys blockedKeys, Request sender, int partitions) {
    for (Parcel.Message each : messages) {
      int target = Partitioning.partitionOf(each.to(), 0, each.to().length, partitions);
      Backlog full = blockedKeys.fullBacklogFor(target);
      String what = "met its node's full backlog for partition ";
      if (full != null && isStuck(full, sender)) {
        throw new Stuck(what + target + ", which is not taking messages");
      } else if (full != null && sender.handler() == null) {
        throw new StoreCall.Crowded(what + target);
      }
    }
  }

  private void requireNoneHeld(BlockedKeys blockedKeys, int partitions) {
    for (Parcel.Message each : messages) {
      int target = Partitioning.partitionOf(each.to(), 0, each.to().length, partitions);
      if (blockedKeys.heldUntilNanos(target, BlockedKeys.hashOf(each.to())) != 0) {
        throw new Stuck(
            "sent to a key of partition "
                + target
                + " whose own messages pile up for a partition that is not taking messages");
      }
    }
  }

  /**
   * A message waits only for a backlog that moves, and is larger than the one from which it comes.
   * That cannot hold all the way round a cycle, so the largest always moves.
   */
  private static boolean isFull(Backlog backlog, Request sender, CallHost shared) {
    long limitBytes = shared.limits.backlogBytes();
    if (sender.handler() instanceof DeliverHandler message
        && message.deliver().backlogBytes() > 0) {
      return !isStuck(backlog, sender)
          && !message.deliver().isOverdue()
          && backlog.bytes() - message.deliver().backlogBytes() >= limitBytes;
    } else if (isTimerThatMayWait(sender)) {
      return isStuck(backlog, sender) && backlog.bytes() / TIMERS_FACTOR >= limitBytes;
    }
    return sender.handler() == null && backlog.bytes() >= limitBytes;
  }

  /**
   * On a nearly full disk a timer adds nothing, and may free the room that the target waits for.
   */
  private static boolean isTimerThatMayWait(Request sender) {
    return sender.mayGrow()
        && sender.handler() instanceof FireHandler due
        && KeptMessage.of(due.fire().name()) == null;
  }

  /** A message must not wait for a partition that is down, as others would wait behind it. */
  private static boolean mayBeHeld(Request sender) {
    return sender.handler() == null || isTimerThatMayWait(sender);
  }

  private static boolean isStuck(Backlog backlog, Request sender) {
    return backlog.isStuckAt(sender.entry().wallMillis());
  }
}
