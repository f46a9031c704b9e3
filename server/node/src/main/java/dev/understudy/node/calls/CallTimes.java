package dev.understudy.node.calls;

import dev.understudy.node.replica.protocol.SyncTimes;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.TraceContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the time of one attempt went, from when the node read it until its answer was queued.
 *
 * @param ranNanos when its last run ended. That is when it was answered, if it never ran.
 * @param syncs of its entry, if it is a write that was committed
 */
public record CallTimes(
    CallMessage.Request request,
    @Nullable TraceContext trace,
    CallMessage.Status status,
    long cameNanos,
    long runningNanos,
    long diskNanos,
    long ranNanos,
    List<SyncTimes.Sync> syncs,
    long answeredNanos) {
  public long totalNanos() {
    return answeredNanos - cameNanos;
  }

  public long queuedNanos() {
    return Math.max(0, ranNanos - cameNanos - runningNanos - diskNanos);
  }

  /** A read waits too, for the writes that it has seen. */
  public long committingNanos() {
    return answeredNanos - ranNanos;
  }

  public byte[] command() {
    return Calls.commandOf(request);
  }
}
