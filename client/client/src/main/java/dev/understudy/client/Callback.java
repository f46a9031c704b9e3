package dev.understudy.client;

import dev.understudy.protocol.TraceContext;
import org.jspecify.annotations.Nullable;

/** Takes the end of a call: once, on the client's loop, and never from inside the call. */
@FunctionalInterface
public interface Callback {
  /** The body is the service's result if the outcome is OK, and otherwise the reason in UTF-8. */
  void onDone(Outcome outcome, byte[] body);

  /** Comes just before {@link #onDone} if the call ends because its request id has expired. */
  default void onExpired() {}

  /** The same if it ends because the write that it must follow has not run. */
  default void onEarly() {}

  /** Whether it may want to get a result of that size again, by {@link Client#fetchResult}. */
  default boolean wantsResultKept(int bytes) {
    return false;
  }

  /**
   * Then this comes just before {@link #onDone}. It must run the task once it needs the result no
   * more.
   */
  default void onResultKept(RequestId id, Runnable release) {}

  /** If this is later than the making of the call, its time-out counts from here. */
  default long timeCountsFromNanos() {
    return Long.MIN_VALUE;
  }

  /** Null unless the call is sampled. */
  default @Nullable TraceContext trace() {
    return null;
  }

  /** Once this is false the call is not sent, or not again, and ends without an answer. */
  default boolean isWanted() {
    return true;
  }
}
