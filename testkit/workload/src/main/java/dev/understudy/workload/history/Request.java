package dev.understudy.workload.history;

import dev.understudy.client.Outcome;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One request with all its retries, in plain values: those that JSON can hold.
 *
 * @param id the request id of a write; for a read, any text
 * @param args the arguments other than the key
 * @param startNanos when it was first sent
 * @param endNanos when it was answered or given up
 * @param error what the service threw, in place of a result
 */
public record Request(
    int client,
    String id,
    String op,
    String key,
    List<@Nullable Object> args,
    long startNanos,
    long endNanos,
    Outcome outcome,
    @Nullable Object result,
    @Nullable String error) {
  private static final int LONGEST_SHOWN = 60;

  /** Whether the service ran it, and returned or threw. */
  public boolean answered() {
    return outcome == Outcome.OK;
  }

  /** Short enough for a message. */
  @Override
  public String toString() {
    String end =
        !answered()
            ? outcome.name().toLowerCase(Locale.ROOT)
            : error != null ? "threw " + error : String.valueOf(result);
    return "%s(%s%s) -> %s [client %s, id %s, %s..%s ns]"
        .formatted(
            op,
            shorten(key),
            args.stream()
                .map(arg -> ", " + shorten(String.valueOf(arg)))
                .collect(Collectors.joining()),
            shorten(end),
            client,
            id,
            startNanos,
            endNanos);
  }

  private static String shorten(String text) {
    return text.length() > LONGEST_SHOWN ? text.substring(0, LONGEST_SHOWN) + "..." : text;
  }
}
