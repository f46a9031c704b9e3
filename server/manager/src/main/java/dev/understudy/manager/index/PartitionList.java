package dev.understudy.manager.index;

import java.util.Arrays;

/** A few partitions, which are put in order and rid of repeats only when that matters. */
public final class PartitionList {
  private int[] partitions = new int[32];
  private int count;

  public void add(int partition) {
    if (count > 0 && partitions[count - 1] == partition) {
      return;
    }
    if (count == partitions.length) {
      tidy();
      partitions = Arrays.copyOf(partitions, Math.max(partitions.length, 2 * count));
    }
    partitions[count++] = partition;
  }

  /** Ascending, each once. */
  public int[] toArray() {
    tidy();
    return Arrays.copyOf(partitions, count);
  }

  private void tidy() {
    Arrays.sort(partitions, 0, count);
    int kept = 0;
    for (int at = 0; at < count; at++) {
      if (kept == 0 || partitions[kept - 1] != partitions[at]) {
        partitions[kept++] = partitions[at];
      }
    }
    count = kept;
  }
}
