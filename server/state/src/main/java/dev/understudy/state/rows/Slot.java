package dev.understudy.state.rows;

import dev.understudy.api.Text;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A value or its absence, as bytes: nothing if it is absent, and else the value and one more byte.
 */
public final class Slot {
  private static final byte[] ABSENT = {};

  private Slot() {}

  public static byte[] of(byte @Nullable [] value) {
    return value == null ? ABSENT : Arrays.copyOf(value, value.length + 1);
  }

  static byte[] ofText(Text value) {
    byte[] slot = new byte[value.lengthInBytes() + 1];
    value.copyTo(slot, 0);
    return slot;
  }

  public static byte @Nullable [] value(byte[] slot) {
    return value(slot, 0, slot.length);
  }

  public static byte @Nullable [] value(byte[] bytes, int start, int length) {
    return length == 0 ? null : Arrays.copyOfRange(bytes, start, start + length - 1);
  }
}
