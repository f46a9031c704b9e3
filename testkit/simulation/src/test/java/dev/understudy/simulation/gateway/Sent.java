package dev.understudy.simulation.gateway;

import dev.understudy.gateway.pipeline.Reply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An append or a count of unread messages that a program has made, and what it was told. */
final class Sent {
  final List<String> words;

  /** Null for a read. */
  final @Nullable String body;

  int copies;

  /** Where its latest copy went. */
  @Nullable Socket socket;

  @Nullable Long result;
  String error = "";

  /** Whether it was told that its id has expired. */
  boolean expired;

  /** The cluster's time when a copy was first told that it will never run, or 0. */
  long refusedForGoodMillis;

  Sent(List<String> words, @Nullable String body) {
    this.words = words;
    this.body = body;
  }

  void onReply(Object reply, long clusterMillis) {
    if (reply instanceof Reply.Result told) {
      error = "";
      result = (Long) told.method().plainResult(told.encoded());
    } else {
      Reply.Failure failure = (Reply.Failure) reply;
      error = failure.code();
      expired = error.equals("UNKNOWN") && failure.text().contains("has expired");
      if (refusedForGoodMillis == 0 && failure.text().contains("never will")) {
        refusedForGoodMillis = clusterMillis;
      }
    }
  }

  @Override
  public String toString() {
    return "%s (sent %d times, told %s %s)".formatted(words, copies, result, error);
  }
}
