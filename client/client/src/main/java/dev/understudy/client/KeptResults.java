package dev.understudy.client;

import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The ended calls that a client does not confirm yet, so that their partitions keep the results.
 */
final class KeptResults {
  private static final int MOST_HELD_BACK_BYTES = 1 << 20;
  private static final int BYTES_OF_AN_ID = 32;

  private final Int2ObjectHashMap<TreeSet<Long>> serialsByPartition = new Int2ObjectHashMap<>();

  /** Of later calls, which a client cannot confirm before the kept ones. */
  private long heldBackBytes;

  /** Returns what ends that. */
  Runnable keep(int partition, long serial, int bytes) {
    heldBackBytes = serialsByPartition.isEmpty() ? 0 : heldBackBytes;
    TreeSet<Long> serials =
        serialsByPartition.computeIfAbsent(partition, (int absent) -> new TreeSet<>());
    serials.add(serial);
    return () -> {
      if (serials.remove(serial) && serials.isEmpty()) {
        serialsByPartition.remove(partition);
      }
      onSpare(partition, serial, bytes);
    };
  }

  /**
   * Takes a result that is not needed again. All are given up before such ones crowd other clients'
   * ids out of their partitions.
   */
  void onSpare(int partition, long serial, int bytes) {
    if (confirmedBelow(partition, serial) < serial) {
      heldBackBytes += BYTES_OF_AN_ID + bytes;
      if (heldBackBytes > MOST_HELD_BACK_BYTES) {
        serialsByPartition.values().forEach(TreeSet::clear);
        serialsByPartition.clear();
      }
    }
  }

  long confirmedBelow(int partition, long oldestOpen) {
    TreeSet<Long> serials = serialsByPartition.isEmpty() ? null : serialsByPartition.get(partition);
    return serials == null ? oldestOpen : Math.min(oldestOpen, serials.first());
  }
}
