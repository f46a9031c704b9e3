package dev.understudy.cli.replay;

import dev.understudy.protocol.Partitioning;
import java.util.function.IntPredicate;

/**
 * The numbers of partitions that a cluster may have, given the keys of one of them. A node's
 * directory does not state it. A key's partition rises with that number, so they form a range.
 */
public record PartitionCounts(int partition, int least, int most) {
  public static PartitionCounts any(int partition) {
    return new PartitionCounts(partition, partition + 1, Partitioning.MAX_PARTITIONS);
  }

  /** Those that put that key in the partition too. */
  public PartitionCounts with(String key) {
    int hash = (int) (Partitioning.hashOf(key) >>> 32);
    return new PartitionCounts(
        partition,
        first(count -> Partitioning.partitionOfHash(hash, count) >= partition),
        first(count -> Partitioning.partitionOfHash(hash, count) > partition) - 1);
  }

  /** Whether each of them puts that key in the partition. */
  public boolean surelyHolds(String key) {
    return with(key).equals(this);
  }

  public boolean cannotHold(String key) {
    PartitionCounts left = with(key);
    return left.least > left.most;
  }

  /** One more than the most if there is none. */
  private int first(IntPredicate rising) {
    int low = least;
    for (int high = most + 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (rising.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
