package dev.understudy.state.runs.block;

import dev.understudy.service.rows.SystemGroups;
import java.util.Arrays;

/** Turns a group's name into a key that sorts as snapshots list groups, and back. */
public final class GroupKeys {
  private static final int LONG_NAME = 0xFE;
  private static final int OF_KEY = 0xFF;
  private static final int HASH_BYTES = Integer.BYTES;
  private static final int HASH_AT = SystemGroups.THROUGH_HASH_BYTES - HASH_BYTES;
  private static final byte[] START_OF_KEYS =
      Arrays.copyOf(SystemGroups.keyState(new byte[0]), HASH_AT);

  private GroupKeys() {}

  public static byte[] of(byte[] name) {
    return of(name, 0, name.length);
  }

  /** Takes the name from a part of an array. */
  public static byte[] of(byte[] bytes, int at, int length) {
    boolean isOfKey = SystemGroups.isOfKey(bytes, at, length);
    int skipped = isOfKey ? SystemGroups.THROUGH_HASH_BYTES : 0;
    int rest = length - skipped;
    int lengthAt = isOfKey ? 1 + HASH_BYTES : 0;
    byte[] key = new byte[lengthAt + (rest < LONG_NAME ? 1 : 3) + rest];
    if (isOfKey) {
      key[0] = (byte) OF_KEY;
      System.arraycopy(bytes, at + HASH_AT, key, 1, HASH_BYTES);
    }
    key[lengthAt] = (byte) Math.min(rest, LONG_NAME);
    if (rest >= LONG_NAME) {
      key[lengthAt + 1] = (byte) (rest >>> 8);
      key[lengthAt + 2] = (byte) rest;
    }
    System.arraycopy(bytes, at + skipped, key, key.length - rest, rest);
    return key;
  }

  /** The keys of the groups {@linkplain SystemGroups#isUnder under} a prefix lie from here. */
  public static KeyBound startOf(byte[] prefix) {
    return KeyBound.before(prefix.length == 0 ? prefix : of(prefix));
  }

  /** Up to here. */
  public static KeyBound endOf(byte[] prefix) {
    byte[] key = prefix.length == 0 ? new byte[1] : of(prefix);
    // It takes the place of the length, whose first byte is always lower.
    key[key.length - 1] = (byte) OF_KEY;
    return KeyBound.before(key);
  }

  public static byte[] nameOf(byte[] key) {
    boolean isOfKey = key[0] == (byte) OF_KEY;
    int lengthAt = isOfKey ? 1 + HASH_BYTES : 0;
    int restAt = lengthAt + (key[lengthAt] == (byte) LONG_NAME ? 3 : 1);
    int skipped = isOfKey ? SystemGroups.THROUGH_HASH_BYTES : 0;
    byte[] name = new byte[skipped + key.length - restAt];
    if (isOfKey) {
      System.arraycopy(START_OF_KEYS, 0, name, 0, HASH_AT);
      System.arraycopy(key, 1, name, HASH_AT, HASH_BYTES);
    }
    System.arraycopy(key, restAt, name, skipped, key.length - restAt);
    return name;
  }
}
