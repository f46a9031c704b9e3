package dev.understudy.state.disk;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A value or its absence, as bytes: nothing if it is absent, and else the value and one more byte.
 */
final class Slot {
  private static final byte[] ABSENT = {};

  private Slot() {}

  static byte[] of(byte @Nullable [] value) {
    return value == null ? ABSENT : Arrays.copyOf(value, value.length + 1);
  }

  static byte @Nullable [] value(byte[] slot) {
    return value(slot, 0, slot.length);
  }

  static byte @Nullable [] value(byte[] bytes, int start, int length) {
    return length == 0 ? null : Arrays.copyOfRange(bytes, start, start + length - 1);
  }
}
