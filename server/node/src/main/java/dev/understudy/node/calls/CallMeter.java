package dev.understudy.node.calls;

import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.report.NodeFigures;
import java.util.List;

/** Hears how each of a node's requests ended, for metrics. */
public interface CallMeter {
  /**
   * The time runs from when the request was read until its answer was queued.
   *
   * @param method the id that the command names
   */
  void onAnswered(int method, Status status, byte[] body, long tookNanos);

  /** Attempts that take so long are explained, and so are those that are sampled. */
  long slowNanos();

  void explain(CallTimes call);

  /** Of the methods that have run since it was last asked. */
  List<NodeFigures.MethodTimes> takeTimes();
}
