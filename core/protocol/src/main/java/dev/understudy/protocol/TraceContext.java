package dev.understudy.protocol;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The sampled trace that a call belongs to, and the caller's span in it. */
public record TraceContext(long traceHigh, long traceLow, long span) {
  /** Later versions of the standard may add fields. */
  private static final Pattern TRACEPARENT =
      Pattern.compile(
          "(?!ff)[0-9a-f]{2}-(?!0{32})([0-9a-f]{16})([0-9a-f]{16})-(?!0{16})([0-9a-f]{16})"
              + "-([0-9a-f]{2})(-.*)?");

  private static final int SAMPLED = 1;

  /**
   * Reads the W3C header {@code traceparent}.
   *
   * @return null if the trace is not sampled
   * @throws IllegalArgumentException if the text is no such header
   */
  public static @Nullable TraceContext parse(String traceparent) {
    Matcher parts = TRACEPARENT.matcher(traceparent);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "a traceparent is 00-TRACE-SPAN-FLAGS, with 32, 16 and 2 hexadecimal digits in lower case");
    }
    return (HexFormat.fromHexDigits(parts.group(4)) & SAMPLED) == 0
        ? null
        : new TraceContext(
            HexFormat.fromHexDigitsToLong(parts.group(1)),
            HexFormat.fromHexDigitsToLong(parts.group(2)),
            HexFormat.fromHexDigitsToLong(parts.group(3)));
  }

  public String traceId() {
    return HexFormat.of().toHexDigits(traceHigh) + HexFormat.of().toHexDigits(traceLow);
  }

  public String spanId() {
    return HexFormat.of().toHexDigits(span);
  }
}
