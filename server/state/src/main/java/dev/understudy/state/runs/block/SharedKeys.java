package dev.understudy.state.runs.block;

import java.util.Arrays;

/**
 * In a run that partitions share, each group's key follows its partition's number. That number
 * alone is the key of a group whose only row has the partition's request ids.
 */
public final class SharedKeys {
  public static final byte[] NO_PREFIX = {};

  private static final int PREFIX_BYTES = 3;
  private static final int PARTITIONS = (1 << (Byte.SIZE * PREFIX_BYTES)) - 1;

  private SharedKeys() {}

  public static byte[] prefixOf(int partition) {
    if (partition > PARTITIONS) {
      throw new IllegalArgumentException("partition " + partition + " cannot share runs");
    }
    return new byte[] {(byte) (partition >>> 16), (byte) (partition >>> 8), (byte) partition};
  }

  public static KeyBound startOf(int partition) {
    return KeyBound.before(prefixOf(partition));
  }

  public static KeyRange rangeOf(int partition) {
    return new KeyRange(startOf(partition), startOf(partition + 1));
  }

  /** The partition in whose range a place lies. */
  public static int partitionAt(KeyBound place) {
    return (int) (place.prefix >>> (Long.SIZE - Byte.SIZE * PREFIX_BYTES));
  }

  public static KeyBound under(byte[] prefix, KeyBound place) {
    if (prefix.length == 0) {
      return place;
    }
    byte[] key = Arrays.copyOf(prefix, prefix.length + place.length);
    System.arraycopy(place.bytes, place.at, key, prefix.length, place.length);
    return new KeyBound().set(key, 0, key.length, place.after);
  }

  /** The reverse. A place outside the partition becomes the nearer end of its keys. */
  public static KeyBound inside(byte[] prefix, KeyBound place) {
    int shared = Math.min(prefix.length, place.length);
    int order =
        Arrays.compareUnsigned(place.bytes, place.at, place.at + shared, prefix, 0, prefix.length);
    if (order != 0) {
      return order < 0 ? KeyRange.START : KeyRange.END;
    }
    return new KeyBound().set(place.bytes, place.at + shared, place.length - shared, place.after);
  }
}
