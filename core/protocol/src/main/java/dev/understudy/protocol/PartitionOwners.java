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

  /**
   * How many spans have ended before each block of partitions. A block is at most as long as the
   * mean span, so the search is usually among one or two. One among all mispredicts at every step.
   */
  private int[] spansBefore = {0};

  private int blockBits;

  public int numberOf(int partition) {
    int block = partition >>> blockBits;
    if (partition < 0 || block >= spansBefore.length - 1) {
      return partition;
    }
    int found = Arrays.binarySearch(ends, spansBefore[block], spansBefore[block + 1], partition);
    int at = found >= 0 ? found + 1 : -found - 1;
    return at < size && firsts[at] <= partition ? owners[at] : partition;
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
    indexBlocks();
  }

  private void indexBlocks() {
    int end = ends[size - 1];
    blockBits = Integer.numberOfTrailingZeros(Integer.highestOneBit(end / size));
    spansBefore = new int[((end - 1) >>> blockBits) + 2];
    int span = 0;
    for (int block = 0; block < spansBefore.length; block++) {
      while (span < size && ends[span] <= (long) block << blockBits) {
        span++;
      }
      spansBefore[block] = span;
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
