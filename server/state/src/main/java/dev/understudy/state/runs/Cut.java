package dev.understudy.state.runs;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The place just before or just after a key, whose bytes it only points to. Every range lies
 * between two of these, so that one piece of code walks in both directions.
 */
final class Cut {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final byte[] NO_KEY = {};

  byte[] bytes = NO_KEY;
  int at;
  int length;
  boolean after;

  /** The first eight bytes, filled up with zeros. They settle most comparisons. */
  long prefix;

  static Cut before(byte[] key) {
    return new Cut().set(key, 0, key.length, false);
  }

  static Cut after(byte[] key) {
    return new Cut().set(key, 0, key.length, true);
  }

  Cut set(byte[] array, int start, int count, boolean isAfter) {
    if (bytes != array) {
      bytes = array;
    }
    at = start;
    length = count;
    after = isAfter;
    prefix = prefixOf(array, start, count);
    return this;
  }

  Cut set(Cut other, boolean isAfter) {
    if (bytes != other.bytes) {
      bytes = other.bytes;
    }
    at = other.at;
    length = other.length;
    prefix = other.prefix;
    after = isAfter;
    return this;
  }

  Cut set(Cut other) {
    return set(other, other.after);
  }

  /** The same place, with bytes of its own. */
  Cut copy() {
    return new Cut().set(key(), 0, length, after);
  }

  byte[] key() {
    return Arrays.copyOfRange(bytes, at, at + length);
  }

  int compareTo(Cut other) {
    if (prefix != other.prefix) {
      return Long.compareUnsigned(prefix, other.prefix);
    }
    int order =
        length <= Long.BYTES || other.length <= Long.BYTES
            ? length - other.length
            : Arrays.compareUnsigned(
                bytes, at, at + length, other.bytes, other.at, other.at + other.length);
    return order != 0 ? order : Boolean.compare(after, other.after);
  }

  private static long prefixOf(byte[] array, int start, int count) {
    if (count >= Long.BYTES) {
      return (long) WORD.get(array, start);
    }
    long word = 0;
    for (int i = 0; i < count; i++) {
      word |= (array[start + i] & 0xFFL) << (56 - 8 * i);
    }
    return word;
  }
}
