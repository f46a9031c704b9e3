package dev.understudy.workload.history;

import dev.understudy.workload.history.RequestLog.Place;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Groups one shard's records by key. It sorts numbers, since a map of a large run's keys would keep
 * the collector busy for longer than the check takes.
 */
final class Shard {
  private final List<RequestLog> logs;

  /** For each record, a hash of its key and then its place in the other two arrays. */
  private long[] order = new long[16];

  private long[] addresses = new long[16];
  private int[] logNumbers = new int[16];
  private int size;

  Shard(List<RequestLog> logs, int shard) {
    this.logs = logs;
    // A log gives its last record first.
    for (int number = logs.size() - 1; number >= 0; number--) {
      int log = number;
      logs.get(log).forEachRecord(shard, (keyHash, address) -> add(keyHash, log, address));
    }
    Arrays.sort(order, 0, size);
  }

  private void add(int keyHash, int log, long address) {
    if (size == order.length) {
      order = Arrays.copyOf(order, 2 * size);
      addresses = Arrays.copyOf(addresses, 2 * size);
      logNumbers = Arrays.copyOf(logNumbers, 2 * size);
    }
    order[size] = (long) keyHash << Integer.SIZE | size;
    addresses[size] = address;
    logNumbers[size++] = log;
  }

  /** A key's requests come log by log, in the order in which they were added. */
  void forEachKey(BiConsumer<String, List<Place>> visitor) {
    for (int at = size - 1; at >= 0; ) {
      long hash = order[at] >> Integer.SIZE;
      Map<String, List<Place>> alike = new LinkedHashMap<>(2);
      for (; at >= 0 && order[at] >> Integer.SIZE == hash; at--) {
        int record = (int) order[at];
        logs.get(logNumbers[record])
            .collect(addresses[record], key -> alike.computeIfAbsent(key, k -> new ArrayList<>()));
      }
      alike.forEach(visitor);
    }
  }
}
