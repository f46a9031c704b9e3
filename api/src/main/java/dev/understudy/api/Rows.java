package dev.understudy.api;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Values by key, in unsigned byte order of the keys. A change is visible at once. Arrays are copied
 * on the way in and belong to the caller on the way out.
 */
public interface Rows {
  /** The row's value, or null if there is no such row. */
  byte @Nullable [] get(byte[] key);

  /** Adds the row, or replaces its value. Only a write may. */
  void put(byte[] key, byte[] value);

  /** Sets a row to a text's UTF-8. */
  default void put(byte[] key, Text value) {
    put(key, value.toBytes());
  }

  /** Removes a row, if it is there. */
  void delete(byte[] key);

  /**
   * Removes the rows with {@code from <= key <= to}. The framework's stores do that quickly,
   * however many there are.
   */
  default void deleteRange(byte[] from, byte[] to) {
    List<byte[]> keys = new ArrayList<>();
    ascend(from, to, (key, value) -> keys.add(key));
    keys.forEach(this::delete);
  }

  /** Visits the rows with {@code from <= key <= to}, lowest first. */
  void ascend(byte[] from, byte[] to, Visitor visitor);

  /** Visits the rows with {@code from <= key <= to}, highest first. */
  void descend(byte[] from, byte[] to, Visitor visitor);

  /** A key that sorts as the number does, for numbers that are not negative. */
  static byte[] key(long number) {
    byte[] key = new byte[Long.BYTES];
    BigEndian.LONG.set(key, 0, number);
    return key;
  }

  /** The number that {@link #key} encoded. */
  static long number(byte[] key) {
    return key.length < Long.BYTES
        ? ByteBuffer.wrap(key).getLong()
        : (long) BigEndian.LONG.get(key, 0);
  }

  /** Sees rows in order. It must not change the store. */
  @FunctionalInterface
  interface Visitor {
    /** Returns whether to go on. */
    boolean visit(byte[] key, byte[] value);
  }
}
