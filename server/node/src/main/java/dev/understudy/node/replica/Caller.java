package dev.understudy.node.replica;

import dev.understudy.node.replica.protocol.SyncTimes;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.TraceContext;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Where the answer to a request goes. */
public interface Caller {
  /** For a request that the node makes itself. */
  static Caller of(BiConsumer<CallMessage.Status, byte[]> then) {
    return new Caller() {
      @Override
      public void answer(long tag, CallMessage.Status status, byte[] body) {
        then.accept(status, body);
      }

      @Override
      public void redirect(long tag, int partition, CallMessage.Status status) {
        then.accept(status, new byte[0]);
      }
    };
  }

  void answer(long tag, CallMessage.Status status, byte[] body);

  /** Answers that this node does not lead the partition, and says who does if it knows. */
  void redirect(long tag, int partition, CallMessage.Status status);

  /** After this time on the node's clock, its request must not begin to run. */
  default long deadlineNanos() {
    return Long.MAX_VALUE;
  }

  /** Whether its client has more than a few calls at this node, and so can make do with fewer. */
  default boolean isOneOfMany() {
    return false;
  }

  /** Whether its sender has far fewer calls at this node than those who make the queue. */
  default boolean isLight() {
    return false;
  }

  /** Null unless its request is sampled. */
  default @Nullable TraceContext trace() {
    return null;
  }

  /** See {@link dev.understudy.state.PartitionState.Waiter#onTimed}. */
  default void onTimed(long runningNanos, long diskNanos, long endedNanos) {}

  /** Comes just before the answer to a write whose entry has that index in the primary's log. */
  default void onCommitted(SyncTimes syncs, long index) {}

  /** Returns whether its client will keep the coming answer back for so long. */
  default boolean tryAskToHold(long tag, int millis) {
    return false;
  }

  default void refuseForNow(long tag) {
    answer(tag, CallMessage.Status.OVERLOADED, new byte[0]);
  }

  /** See {@link CallMessage.Response#crowded}. */
  default void refuseAsCrowded(long tag) {
    CallMessage.Response refusal = CallMessage.Response.crowded(tag);
    answer(tag, refusal.status(), refusal.body());
  }
}
