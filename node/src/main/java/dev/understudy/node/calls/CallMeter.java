package dev.understudy.node.calls;

import dev.understudy.protocol.CallMessage.Status;

/** Hears how each of a node's requests ended, for metrics. */
public interface CallMeter {
  /** The time runs from when the request was read until its answer was queued. */
  void onAnswered(byte[] command, Status status, byte[] body, long tookNanos);
}
