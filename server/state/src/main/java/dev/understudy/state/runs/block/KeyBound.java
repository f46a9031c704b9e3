package dev.understudy.state.runs.block;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The place just before or just after a key, whose bytes it only points to. Every range lies
 * between two of these, so that one piece of code walks in both directions.
 */
public final class KeyBound implements Comparable<KeyBound> {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final byte[] NO_KEY = {};

  public byte[] bytes = NO_KEY;
  public int at;
  public int length;
  public boolean after;

  /** The first eight bytes, filled up with zeros. They settle most comparisons. */
  public long prefix;

  public static KeyBound before(byte[] key) {
    return new KeyBound().set(key, 0, key.length, false);
  }

  public static KeyBound after(byte[] key) {
    return new KeyBound().set(key, 0, key.length, true);
  }

  public KeyBound set(byte[] array, int start, int count, boolean isAfter) {
    if (bytes != array) {
      bytes = array;
    }
    at = start;
    length = count;
    after = isAfter;
    prefix = prefixOf(array, start, count);
    return this;
  }

  public KeyBound set(KeyBound other, boolean isAfter) {
    if (bytes != other.bytes) {
      bytes = other.bytes;
    }
    at = other.at;
    length = other.length;
    prefix = other.prefix;
    after = isAfter;
    return this;
  }

  public KeyBound set(KeyBound other) {
    return set(other, other.after);
  }

  /** The same place, with bytes of its own. */
  public KeyBound copy() {
    return new KeyBound().set(key(), 0, length, after);
  }

  public byte[] key() {
    return Arrays.copyOfRange(bytes, at, at + length);
  }

  @Override
  public int compareTo(KeyBound other) {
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
