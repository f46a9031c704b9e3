package dev.understudy.state.runs;

import dev.understudy.protocol.wire.Checksums;

/**
 * A Bloom filter of the groups in one block. It ends the pointer to that block, so it is cached
 * like any other part of a run, and takes no memory of its own.
 */
final class GroupFilter {
  /** With these, about one absent group in forty passes. */
  private static final int BYTES_A_GROUP = 1;

  private static final int PROBES = 4;

  private GroupFilter() {}

  static byte[] of(BlockBuilder groups, int count, Item probe) {
    byte[] filter = new byte[count * BYTES_A_GROUP];
    for (int i = 0; i < count; i++) {
      probe.readLow(groups.bytes(), groups.startOf(i));
      long hash = hashOf(probe.low);
      for (int each = 0; each < PROBES; each++) {
        int bit = bitOf(hash, each, filter.length);
        filter[bit >>> 3] |= (byte) (1 << (bit & 7));
      }
    }
    return filter;
  }

  /** A pointer without a filter may hold any. */
  static boolean mayHold(Item pointer, long hash) {
    int length = pointer.end - pointer.filterAt;
    for (int each = 0; each < PROBES && length > 0; each++) {
      int bit = bitOf(hash, each, length);
      if ((pointer.bytes[pointer.filterAt + (bit >>> 3)] & (1 << (bit & 7))) == 0) {
        return false;
      }
    }
    return true;
  }

  static long hashOf(Cut key) {
    long hash = Checksums.of(key.bytes, key.at, key.length) * 0x9E3779B97F4A7C15L;
    return hash ^ (hash >>> 32);
  }

  private static int bitOf(long hash, int probe, int filterBytes) {
    int part = (char) (hash >>> (Character.SIZE * probe));
    return (part * filterBytes * Byte.SIZE) >>> Character.SIZE;
  }
}
