package dev.understudy.protocol;

import java.nio.charset.StandardCharsets;

/** Maps keys to partitions. Stored data depends on it, so it never changes. */
public final class Partitioning {
  public static final int MAX_PARTITIONS = 10_000_000;

  private Partitioning() {}

  public static int partitionOf(String key, int partitions) {
    byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
    return partitionOf(bytes, 0, bytes.length, partitions);
  }

  /** For a key in UTF-8. */
  public static int partitionOf(byte[] key, int offset, int length, int partitions) {
    return partitionOfHash((int) (hashOf(key, offset, length) >>> 32), partitions);
  }

  /** For the upper half of a key's hash. */
  public static int partitionOfHash(int hash, int partitions) {
    return (int) ((Integer.toUnsignedLong(hash) * partitions) >>> 32);
  }

  public static long hashOf(String key) {
    byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
    return hashOf(bytes, 0, bytes.length);
  }

  /** FNV-1a, then a multiply that spreads similar keys. */
  public static long hashOf(byte[] key, int offset, int length) {
    long hash = 0xCBF29CE484222325L;
    for (int i = offset; i < offset + length; i++) {
      hash = (hash ^ (key[i] & 0xFF)) * 0x100000001B3L;
    }
    return (hash ^ (hash >>> 32)) * 0x9E3779B97F4A7C15L;
  }
}
