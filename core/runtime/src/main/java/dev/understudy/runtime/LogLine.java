package dev.understudy.runtime;

import java.util.HexFormat;

/** Makes a message one line of bounded length, whatever text from outside it quotes. */
final class LogLine {
  private static final int MAX_CHARS = 8 << 10;

  private LogLine() {}

  static String of(String message) {
    StringBuilder line = new StringBuilder();
    message.codePoints().limit(MAX_CHARS).forEach(each -> append(each, line));
    return message.codePointCount(0, message.length()) > MAX_CHARS ? line + "..." : line.toString();
  }

  private static void append(int codePoint, StringBuilder line) {
    if (codePoint == '\n') {
      line.append("\\n");
    } else if (codePoint == '\t') {
      line.append("\\t");
    } else if (Character.isISOControl(codePoint) || codePoint == 0x2028 || codePoint == 0x2029) {
      line.append("\\u").append(HexFormat.of().toHexDigits((char) codePoint));
    } else {
      line.appendCodePoint(codePoint);
    }
  }
}
