package dev.understudy.manager.index;

import java.util.Arrays;

/** Any number of a cluster's partitions, in a bit each. */
public final class PartitionSet {
  // A BitSet looks for its new end whenever its last bit is cleared.
  private long[] words = {};
  private int size;

  public boolean contains(int partition) {
    return partition >>> 6 < words.length && (words[partition >>> 6] & 1L << partition) != 0;
  }

  /** Returns whether that changed anything. */
  public boolean set(int partition, boolean present) {
    if (contains(partition) == present) {
      return false;
    }
    if (partition >>> 6 >= words.length) {
      words = Arrays.copyOf(words, 1 + 2 * (partition >>> 6));
    }
    words[partition >>> 6] ^= 1L << partition;
    size += present ? 1 : -1;
    return true;
  }

  public int size() {
    return size;
  }

  /** Ascending. */
  public int[] toArray() {
    int[] partitions = new int[size];
    for (int word = 0, count = 0; count < size; word++) {
      for (long bits = words[word]; bits != 0; bits &= bits - 1) {
        partitions[count++] = word << 6 | Long.numberOfTrailingZeros(bits);
      }
    }
    return partitions;
  }
}
