package dev.understudy.node.replica;

import dev.understudy.env.Warmer;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.node.replica.protocol.ReadAhead;
import java.util.ArrayList;
import java.util.List;

/**
 * What {@link ReadAhead} does for replicas, for the partitions of streams. Each loop here is short,
 * so that the cache misses of several partitions overlap. It changes nothing.
 */
final class StreamReadAhead {
  /** More would push the first out of the nearest caches. */
  private static final int MOST = 128;

  private final Replicas node;
  private final Warmer warmer = new Warmer();
  private final List<PartitionInStream> next = new ArrayList<>(0);

  StreamReadAhead(Replicas node) {
    this.node = node;
  }

  /** For calls to the first so many. */
  void expect(int[] partitions, int count) {
    for (int i = 0; i < count; i++) {
      Primary primary = node.host.primaryOf(node.host.numberOf(partitions[i]));
      PartitionInStream used =
          primary != null && primary.partitions instanceof LedStream stream
              ? stream.inUse.ifUsed(partitions[i])
              : null;
      if (used != null) {
        next.add(used);
      }
    }
    long sum = warmOwnParts();
    for (PartitionInStream each : next) {
      sum += each.applied.warm();
    }
    end(sum);
  }

  /** Returns whether it takes more. */
  boolean add(PartitionInStream committed) {
    next.add(committed);
    return next.size() < MOST;
  }

  /** For those that have been added. */
  void warmForCommit() {
    long sum = warmOwnParts();
    for (PartitionInStream each : next) {
      sum += each.writes.warmOldest();
    }
    end(sum);
  }

  private long warmOwnParts() {
    long sum = 0;
    for (PartitionInStream each : next) {
      sum += each.writes.warm() + each.allowance.bytes() + (each.reads.isEmpty() ? 0 : 1);
    }
    return sum;
  }

  private void end(long sum) {
    warmer.keep(sum);
    next.clear();
  }
}
