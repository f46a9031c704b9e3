package dev.understudy.api;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A string that is still in UTF-8, for a service that stores it without looking inside.
 *
 * <p>A service's class may give a method a public overload that takes this in place of a {@code
 * String}. The framework then calls the overload, and decodes and copies nothing. Such an argument
 * holds on to the buffer in which it arrived, so keep its {@link #toString} if it must stay on the
 * heap.
 *
 * <p>The overload may also return a text wherever the declared result has a string, as in a record
 * of its own with the same fields. That is sent as it is, so it must be UTF-8.
 */
public final class Text {
  private final byte[] bytes;
  private final int offset;
  private final int length;

  private Text(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.offset = offset;
    this.length = length;
  }

  /** Encodes a string, as when a test calls the service directly. */
  public static Text of(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return new Text(bytes, 0, bytes.length);
  }

  /** The text in a part of an array, which is not copied and must not change. */
  public static Text view(byte[] utf8, int offset, int length) {
    return new Text(utf8, Objects.checkFromIndexSize(offset, length, utf8.length), length);
  }

  /** Its length in UTF-8. */
  public int lengthInBytes() {
    return length;
  }

  /** Writes its {@link #lengthInBytes} bytes of UTF-8 there. */
  public void copyTo(byte[] target, int at) {
    System.arraycopy(bytes, offset, target, at, length);
  }

  /** A copy of its UTF-8. */
  public byte[] toBytes() {
    return Arrays.copyOfRange(bytes, offset, offset + length);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Text text && Arrays.equals(toBytes(), text.toBytes());
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(toBytes());
  }

  @Override
  public String toString() {
    return new String(bytes, offset, length, StandardCharsets.UTF_8);
  }
}
