package dev.understudy.client;

import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The ended calls that a client does not confirm yet, so that their partitions keep the results.
 */
final class KeptResults {
  private final Int2ObjectHashMap<TreeSet<Long>> serialsByPartition = new Int2ObjectHashMap<>();

  /** Returns what ends that. */
  Runnable keep(int partition, long serial) {
    TreeSet<Long> serials =
        serialsByPartition.computeIfAbsent(partition, (int absent) -> new TreeSet<>());
    serials.add(serial);
    return () -> {
      if (serials.remove(serial) && serials.isEmpty()) {
        serialsByPartition.remove(partition);
      }
    };
  }

  long confirmedBelow(int partition, long oldestOpen) {
    TreeSet<Long> serials = serialsByPartition.isEmpty() ? null : serialsByPartition.get(partition);
    return serials == null ? oldestOpen : Math.min(oldestOpen, serials.first());
  }
}
