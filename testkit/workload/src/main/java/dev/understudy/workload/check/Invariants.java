package dev.understudy.workload.check;

import dev.understudy.workload.history.Request;
import java.util.List;

/** A service's own rules, which each key's history must keep. */
public interface Invariants {
  /**
   * Says what is wrong with one key's requests, if anything. They are in no particular order, and
   * the read-back is among them. Several keys may be checked at once, on different threads.
   */
  default List<String> violations(String key, List<Request> requests) {
    return List.of();
  }

  /**
   * Whether the service's class can serve as the model of one key. It cannot if an answer depends
   * on another key.
   */
  default boolean isOwnModel() {
    return true;
  }

  /** Whether it is as it should be if a call is dropped, as for a stack overflow or a limit. */
  default boolean allowsDroppedCalls() {
    return false;
  }

  /** Whether it is as it should be if a timer's or a message's call fails, and so is set aside. */
  default boolean allowsFailedLaterCalls() {
    return allowsDroppedCalls();
  }
}
