package dev.understudy.gateway.pipeline;

import dev.understudy.protocol.TraceContext;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One command as it arrived: its name and then its arguments.
 *
 * @param bytes what it has taken from the {@link Budget}
 * @param traceparent the word behind a leading {@code TRACE}, neither of which is among the words
 */
public record Command(List<byte[]> words, int bytes, @Nullable String traceparent) {
  public static Command of(List<byte[]> words, int bytes) {
    Command whole = new Command(words, bytes, null);
    return words.size() > 2 && whole.isKeyword(0, "TRACE")
        ? new Command(words.subList(2, words.size()), bytes, whole.latin1(1))
        : whole;
  }

  private String latin1(int position) {
    return new String(words.get(position), StandardCharsets.ISO_8859_1);
  }

  /** Null unless it is sampled. See {@link TraceContext#parse}. */
  @Nullable TraceContext trace() {
    return traceparent == null ? null : TraceContext.parse(traceparent);
  }

  int size() {
    return words.size();
  }

  /** A word in upper case, for names and options. */
  String keyword(int position) {
    return new String(words.get(position), StandardCharsets.UTF_8).toUpperCase(Locale.ROOT);
  }

  boolean isKeyword(int position, String keyword) {
    return words.get(position).length == keyword.length() && keyword(position).equals(keyword);
  }

  /** A word as text. Bytes that are not UTF-8 are refused, since replacing them would lose them. */
  String text(int position) {
    byte[] word = words.get(position);
    String text = new String(word, StandardCharsets.UTF_8);
    if (text.indexOf('\uFFFD') >= 0
        && !Arrays.equals(word, text.getBytes(StandardCharsets.UTF_8))) {
      throw new IllegalArgumentException("argument " + position + " is not valid UTF-8");
    }
    return text;
  }
}
