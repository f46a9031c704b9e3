package dev.understudy.node.replica;

import dev.understudy.protocol.CallMessage;

/** Where the answer to a request goes. */
public interface Caller {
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

  default void refuseForNow(long tag) {
    answer(tag, CallMessage.Status.OVERLOADED, new byte[0]);
  }

  /** See {@link CallMessage.Response#crowded}. */
  default void refuseAsCrowded(long tag) {
    CallMessage.Response refusal = CallMessage.Response.crowded(tag);
    answer(tag, refusal.status(), refusal.body());
  }
}
