package dev.understudy.node.replica;

import dev.understudy.protocol.CallMessage;

/** Where the answer to a request goes. */
public interface Caller {
  void answer(long tag, CallMessage.Status status, byte[] body);

  /** Answers that this node does not lead the partition, and says who does if it knows. */
  void redirect(long tag, int partition, CallMessage.Status status);

  default void refuseForNow(long tag) {
    answer(tag, CallMessage.Status.OVERLOADED, new byte[0]);
  }
}
