package dev.understudy.gateway.pipeline;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * One command as it arrived: its name and then its arguments.
 *
 * @param bytes what it has taken from the {@link Budget}
 */
public record Command(List<byte[]> words, int bytes) {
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
