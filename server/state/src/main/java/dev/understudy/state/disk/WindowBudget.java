package dev.understudy.state.disk;

import java.util.LinkedHashSet;

/** Keeps all partitions' {@link Windows} within a limit, by shrinking each in turn. */
final class WindowBudget {
  private final long limitBytes;
  private final LinkedHashSet<StoredPartition> holders = new LinkedHashSet<>();
  private long bytes;

  WindowBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** A partition's windows may have changed. */
  void charge(StoredPartition partition) {
    if (partition.windowBytes() != partition.chargedWindowBytes) {
      recount(partition);
      for (int left = holders.size(); bytes > limitBytes && left > 0; left--) {
        StoredPartition next = holders.iterator().next();
        holders.remove(next);
        if (next.track.isAside()) {
          holders.add(next);
        } else {
          next.rows().windows.shrink();
          recount(next);
        }
      }
    }
  }

  private void recount(StoredPartition partition) {
    bytes += partition.windowBytes() - partition.chargedWindowBytes;
    partition.chargedWindowBytes = partition.windowBytes();
    if (partition.chargedWindowBytes == 0) {
      holders.remove(partition);
    } else {
      holders.add(partition);
    }
  }
}
