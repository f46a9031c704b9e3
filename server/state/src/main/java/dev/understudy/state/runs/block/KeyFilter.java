package dev.understudy.state.runs.block;

import dev.understudy.protocol.wire.Checksums;

/**
 * A Bloom filter of the keys in one block. It ends the pointer to that block, so it is cached like
 * any other part of a run, and takes no memory of its own.
 */
public final class KeyFilter {
  /** With these, about one absent key in forty passes. */
  private static final int BYTES_A_KEY = 1;

  private static final int PROBES = 4;

  private KeyFilter() {}

  /** A block with a deleted range gets none. */
  public static byte[] of(BlockBuilder block, int count, Item probe) {
    byte[] filter = new byte[count * BYTES_A_KEY];
    for (int i = 0; i < count; i++) {
      probe.readLow(block.bytes(), block.startOf(i));
      if (probe.kind == Item.GAP) {
        return new byte[0];
      }
      long hash = hashOf(probe.low);
      for (int each = 0; each < PROBES; each++) {
        int bit = bitOf(hash, each, filter.length);
        filter[bit >>> 3] |= (byte) (1 << (bit & 7));
      }
    }
    return filter;
  }

  /** A pointer without a filter may hold any. */
  public static boolean mayHold(Item pointer, KeyBound key) {
    int length = pointer.end - pointer.filterAt;
    if (length == 0) {
      return true;
    }
    long hash = hashOf(key);
    for (int each = 0; each < PROBES; each++) {
      int bit = bitOf(hash, each, length);
      if ((pointer.bytes[pointer.filterAt + (bit >>> 3)] & (1 << (bit & 7))) == 0) {
        return false;
      }
    }
    return true;
  }

  private static long hashOf(KeyBound key) {
    long hash = Checksums.of(key.bytes, key.at, key.length) * 0x9E3779B97F4A7C15L;
    return hash ^ (hash >>> 32);
  }

  private static int bitOf(long hash, int probe, int filterBytes) {
    int part = (char) (hash >>> (Character.SIZE * probe));
    return (part * filterBytes * Byte.SIZE) >>> Character.SIZE;
  }
}
