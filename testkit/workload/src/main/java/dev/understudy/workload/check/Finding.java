package dev.understudy.workload.check;

import dev.understudy.workload.history.Request;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What is wrong with one key's history.
 *
 * @param certain false if the search gave up, with neither an order nor a proof that none exists
 * @param requests those that show it
 */
public record Finding(String key, boolean certain, String message, List<Request> requests) {
  /** Begins the message for an answer that the model does not give. */
  static final String UNEXPLAINED = "P2 not linearizable: ";

  static Finding of(String message, Request... requests) {
    return new Finding(requests[0].key(), true, message, List.of(requests));
  }

  /** The finding for a search that has ended at a request, or null if it found an order. */
  static @Nullable Finding of(OrderSearch.Verdict verdict, Supplier<Request> stuck) {
    if (verdict == OrderSearch.Verdict.ORDERED) {
      return null;
    }
    Request request = stuck.get();
    return verdict == OrderSearch.Verdict.IMPOSSIBLE
        ? of(UNEXPLAINED + "no order of the requests explains this answer", request)
        : new Finding(
            request.key(),
            false,
            "undecided: too many orders to try around this answer",
            List.of(request));
  }

  /** Data from before the history could explain any answer. */
  Finding onEarlierData() {
    return message.startsWith(UNEXPLAINED)
        ? new Finding(
            key,
            false,
            "undecided: this key is not named after one of the load's users, so it may hold earlier data. An empty key would not give this answer",
            requests)
        : this;
  }

  @Override
  public String toString() {
    return requests.isEmpty()
        ? message
        : message + ": " + String.join("; ", requests.stream().map(Request::toString).toList());
  }

  /** No client hears of it, and the model would fail in the same way. */
  public static Finding ofFailedLaterCall(String key, String method, String error) {
    return new Finding(
        key,
        true,
        "a timer's or a message's call of %s on %s has failed (%s). If that is meant, have a Workload return true from allowsFailedLaterCalls()"
            .formatted(method, key, error),
        List.of());
  }
}
