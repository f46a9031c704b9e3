package dev.understudy.service.encoding;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/**
 * The bytes of any Java string. They are UTF-8, in which half a surrogate pair takes the three
 * bytes that a character with its number would. The JDK would write '?' for it.
 */
public final class Strings {
  private static final char REPLACEMENT = 0xFFFD;
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Strings() {}

  static void write(String text, Encoder out) {
    out.putBytes(bytesOf(text));
  }

  public static byte[] bytesOf(String text) {
    byte[] usual = text.getBytes(StandardCharsets.UTF_8);
    int half = hasQuestionMark(usual) ? nextHalf(text, 0) : -1;
    if (half < 0) {
      return usual;
    }
    Encoder bytes = new Encoder(text.length() + 2);
    int from = 0;
    for (; half >= 0; half = nextHalf(text, from)) {
      char unit = text.charAt(half);
      putWhole(text.substring(from, half), bytes);
      bytes.putByte(0xED).putByte(0x80 | ((unit >> 6) & 0x3F)).putByte(0x80 | (unit & 0x3F));
      from = half + 1;
    }
    putWhole(text.substring(from), bytes);
    return bytes.toBytes();
  }

  /** Looks at eight bytes at a time, where a search for halves takes each character by itself. */
  private static boolean hasQuestionMark(byte[] bytes) {
    long zeroBytes = 0;
    int at = 0;
    for (; at + Long.BYTES <= bytes.length; at += Long.BYTES) {
      long difference = (long) LONG.get(bytes, at) ^ ('?' * EACH_BYTE);
      zeroBytes |= (difference - EACH_BYTE) & ~difference & (EACH_BYTE << 7);
    }
    while (at < bytes.length && bytes[at] != '?') {
      at++;
    }
    return zeroBytes != 0 || at < bytes.length;
  }

  private static void putWhole(String text, Encoder out) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    out.putRaw(bytes, 0, bytes.length);
  }

  public static String read(Decoder in) {
    int length = in.getCount();
    int from = in.skip(length);
    int end = from + length;
    byte[] bytes = in.array();
    String whole = new String(bytes, from, length, StandardCharsets.UTF_8);
    if (whole.indexOf(REPLACEMENT) < 0) {
      return whole;
    }
    StringBuilder text = new StringBuilder(whole.length());
    for (int at = from; at + 2 < end; at++) {
      if (isHalfAt(bytes, at)) {
        text.append(new String(bytes, from, at - from, StandardCharsets.UTF_8));
        text.append((char) (0xD000 | ((bytes[at + 1] & 0x3F) << 6) | (bytes[at + 2] & 0x3F)));
        from = at + 3;
      }
    }
    return text.append(new String(bytes, from, end - from, StandardCharsets.UTF_8)).toString();
  }

  private static boolean isHalfAt(byte[] bytes, int at) {
    return bytes[at] == (byte) 0xED
        && (bytes[at + 1] & 0xE0) == 0xA0
        && (bytes[at + 2] & 0xC0) == 0x80;
  }

  /** A caller's text must be Unicode, since gateways, keys and {@code Text} have only UTF-8. */
  public static String requireWhole(String text) {
    int half = nextHalf(text, 0);
    if (half >= 0) {
      throw new IllegalArgumentException("the text has half a surrogate pair at index " + half);
    }
    return text;
  }

  /** The index of the next surrogate that has no partner, or -1. */
  private static int nextHalf(String text, int from) {
    for (int i = from; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        if (!Character.isSupplementaryCodePoint(text.codePointAt(i))) {
          return i;
        }
        i++;
      }
    }
    return -1;
  }
}
