package dev.understudy.protocol;

import java.util.Arrays;

/**
 * Says under which number each partition is replicated. One that was never given away has its own.
 */
public final class PartitionOwners {
  // Spans of partitions in ascending order. They are arrays, since every request asks.
  private int[] firsts = {};
  private int[] ends = {};
  private int[] owners = {};
  private int size;

  public int numberOf(int partition) {
    int found = Arrays.binarySearch(firsts, 0, size, partition);
    int at = found >= 0 ? found : -found - 2;
    return at >= 0 && partition < ends[at] ? owners[at] : partition;
  }

  /** Those of all these partitions, each once. */
  public int[] numbersOf(PartitionRanges partitions) {
    return partitions.stream().map(this::numberOf).distinct().toArray();
  }

  public void give(PartitionRanges partitions, int number) {
    int[] oldFirsts = firsts;
    int[] oldEnds = ends;
    int[] oldOwners = owners;
    int oldSize = size;
    firsts = new int[size + 2 * partitions.runs().size()];
    ends = new int[firsts.length];
    owners = new int[firsts.length];
    size = 0;
    int old = 0;
    int done = 0;
    for (PartitionRanges.Run run : partitions.runs()) {
      for (; old < oldSize && oldFirsts[old] < run.first(); old++) {
        add(Math.max(oldFirsts[old], done), Math.min(oldEnds[old], run.first()), oldOwners[old]);
        if (oldEnds[old] > run.first()) {
          break;
        }
      }
      done = run.first() + run.count();
      add(run.first(), done, number);
    }
    for (; old < oldSize; old++) {
      add(Math.max(oldFirsts[old], done), oldEnds[old], oldOwners[old]);
    }
  }

  private void add(int first, int end, int owner) {
    if (first < end) {
      firsts[size] = first;
      ends[size] = end;
      owners[size++] = owner;
    }
  }
}
