package dev.understudy.simulation.gateway;

import dev.understudy.gateway.pipeline.Reply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An append or a count of unread messages that a program has made, and what it was told. */
final class Sent {
  final List<String> words;

  /** Null for a read. */
  final @Nullable String body;

  /** When the program made it, by its count of steps. */
  final long madeStep;

  long firstSentStep;
  int copies;

  /** Where its latest copy went. */
  @Nullable Socket socket;

  @Nullable Long result;
  String error = "";

  /** Whether it was told that its id has expired. */
  boolean expired;

  /** Whether any of its copies was told that, or that it was late. */
  boolean hasExpired;

  boolean wasLate;

  Sent(List<String> words, @Nullable String body, long madeStep) {
    this.madeStep = madeStep;
    this.words = words;
    this.body = body;
  }

  void onReply(Object reply) {
    if (reply instanceof Reply.Result told) {
      error = "";
      result = (Long) told.method().plainResult(told.encoded());
    } else {
      error = Conversation.nameOf((Reply.Failure) reply);
      expired = ((Reply.Failure) reply).text().contains("has expired");
      hasExpired |= expired;
      wasLate |= error.equals("LATE");
    }
  }

  @Override
  public String toString() {
    return "%s (sent %d times, told %s %s)".formatted(words, copies, result, error);
  }
}
