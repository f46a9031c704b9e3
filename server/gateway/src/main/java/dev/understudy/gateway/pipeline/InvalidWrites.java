package dev.understudy.gateway.pipeline;

import dev.understudy.client.RequestId;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The latest ids on one connection that have got {@code ERR}. No partition hears of them, so it
 * would tell a write that must follow one to send both again, for ever.
 */
final class InvalidWrites {
  /** A write names one of the last few, and is then noted itself. */
  private static final int MOST_IDS = 1024;

  private static final Reply.Failure BEHIND_INVALID =
      Reply.Failure.usage("the write that it must follow has got ERR, so name another after AFTER");

  private final Set<RequestId> ids = new LinkedHashSet<>(0);

  /** Takes each call with its own error, if any, and returns the one that it gets. */
  Reply.@Nullable Failure judge(ServiceCommands.Invocation call, Reply.@Nullable Failure own) {
    RequestId id = call.id();
    if (id == null || (own == null && ids.isEmpty())) {
      return own;
    }
    boolean isBehind = own == null && call.after() != null && ids.contains(call.after().id());
    Reply.Failure error = isBehind ? BEHIND_INVALID : own;
    ids.remove(id);
    if (error != null && error.code().equals(BEHIND_INVALID.code())) {
      ids.add(id);
    }
    if (ids.size() > MOST_IDS) {
      ids.remove(ids.iterator().next());
    }
    return error;
  }
}
