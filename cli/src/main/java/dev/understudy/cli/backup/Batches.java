package dev.understudy.cli.backup;

import dev.understudy.protocol.wire.Levels;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Deals out the partitions that are to be fetched: large ones singly, and small ones many at a
 * time. Only fetching tells their sizes. Any thread may call it.
 */
final class Batches {
  private static final long FULL_BYTES = 16 << 20;

  /** A batch is the unit that is resumed, and that is fetched again if any of it has changed. */
  private static final int FEWEST = 256;

  private final ArrayDeque<ArrayDeque<Integer>> groups = new ArrayDeque<>();
  private final int most;
  private long fetched;
  private long fetchedBytes;

  Batches(Partitions partitions, List<Integer> some) {
    most = partitions.featureLevel < Levels.THIRD ? 1 : Math.max(1, partitions.count / FEWEST);
    for (List<Integer> group : areSingle() ? List.of(some) : partitions.byMembers(some)) {
      groups.add(new ArrayDeque<>(group));
    }
  }

  boolean areSingle() {
    return most == 1;
  }

  /** It is empty at the end. The groups take turns, so that all nodes send. */
  synchronized List<Integer> next() {
    ArrayDeque<Integer> group = groups.poll();
    List<Integer> batch = new ArrayList<>();
    if (group == null) {
      return batch;
    }
    long fitting = FULL_BYTES * fetched / Math.max(1, fetchedBytes);
    long size = Math.max(1, Math.min(Math.min(most, fetched), fitting));
    while (batch.size() < size && !group.isEmpty()) {
      batch.add(group.remove());
    }
    if (!group.isEmpty()) {
      groups.add(group);
    }
    return batch;
  }

  synchronized void onFetched(int partitions, long bytes) {
    fetched += partitions;
    fetchedBytes += bytes;
  }
}
