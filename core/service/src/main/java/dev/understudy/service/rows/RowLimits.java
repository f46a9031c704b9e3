package dev.understudy.service.rows;

import dev.understudy.service.CutShort;
import java.util.Arrays;

/** What a store takes, on a node as in the model that checks it. */
public final class RowLimits {
  /** The limit on a key, and on an encoded group name. */
  public static final int MAX_KEY_BYTES = 65_535;

  public static final int MAX_VALUE_BYTES = 6 << 20;

  private RowLimits() {}

  /** No row sorts after it. */
  public static byte[] lastKey() {
    byte[] key = new byte[MAX_KEY_BYTES];
    Arrays.fill(key, (byte) -1);
    return key;
  }

  public static void requireGroup(int bytes) {
    requireAtMost(bytes, MAX_KEY_BYTES, "a group's name");
  }

  public static void requireKey(int bytes) {
    requireAtMost(bytes, MAX_KEY_BYTES, "a key");
  }

  public static void requireRow(int keyBytes, int valueBytes) {
    requireKey(keyBytes);
    requireAtMost(valueBytes, MAX_VALUE_BYTES, "a value");
  }

  /** A write that ends in the exception is dropped. */
  public static void requireAtMost(int bytes, int limit, String what) {
    if (bytes > limit) {
      throw CutShort.by(
          new IllegalArgumentException(
              what + " may take " + limit + " bytes, but this one takes " + bytes));
    }
  }
}
