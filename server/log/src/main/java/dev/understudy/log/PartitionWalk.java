package dev.understudy.log;

import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Reads ahead in a walk over many partitions, and changes nothing. In a short loop their cache
 * misses overlap, where the walk itself would wait for each.
 */
final class PartitionWalk {
  private static final int TOGETHER = 64;

  @SuppressWarnings("UnusedVariable") // Unless the sum is kept, the compiler drops the reads.
  private long warmth;

  /** Comes before each step of the walk. */
  void before(List<LoggedPartition> partitions, int next, ToLongFunction<LoggedPartition> read) {
    if (next % TOGETHER == 0) {
      long sum = 0;
      for (int i = next; i < Math.min(partitions.size(), next + TOGETHER); i++) {
        sum += read.applyAsLong(partitions.get(i));
      }
      warmth += sum;
    }
  }
}
