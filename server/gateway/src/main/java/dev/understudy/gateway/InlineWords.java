package dev.understudy.gateway;

import io.netty.handler.codec.DecoderException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Splits a command that was typed as one line, as over telnet. */
final class InlineWords {
  private InlineWords() {}

  static List<byte[]> split(String line) {
    List<byte[]> words = new ArrayList<>();
    for (String word : line.strip().split("[ \t]+", -1)) {
      if (word.startsWith("\"") || word.startsWith("'") || word.indexOf('\uFFFD') >= 0) {
        throw new DecoderException("an inline command takes only plain words; use a Redis client");
      } else if (!word.isEmpty()) {
        words.add(word.getBytes(StandardCharsets.UTF_8));
      }
    }
    // A web page can make a browser post to a local port, with commands in the body.
    String first = words.isEmpty() ? "" : new String(words.get(0), StandardCharsets.UTF_8);
    if (first.equalsIgnoreCase("POST") || first.equalsIgnoreCase("Host:")) {
      throw new DecoderException("this port speaks the Redis protocol, not HTTP");
    }
    return words;
  }
}
