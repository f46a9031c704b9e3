package dev.understudy.node.replica;

import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.node.replica.protocol.ReadRight;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The partitions of a {@link LedStream} at which reads wait. They mostly wait for the same lease or
 * worker, so none is visited unless the oldest read could go on. Under overload there are
 * thousands, and every commit and tick asks.
 */
final class WaitingReads {
  private final Replicas node;
  private final Primary primary;
  private final Set<LedPartition> partitions = new LinkedHashSet<>();

  /** No read that is next in its partition came earlier. */
  private long oldestNanos = Long.MAX_VALUE;

  WaitingReads(Replicas node, Primary primary) {
    this.node = node;
    this.primary = primary;
  }

  void note(LedPartition partition) {
    if (!partition.reads.isEmpty()) {
      partitions.add(partition);
      oldestNanos = Math.min(oldestNanos, partition.reads.nextTakenNanos());
    }
  }

  Stream<LedPartition> partitions() {
    return partitions.stream();
  }

  boolean areAny() {
    return !partitions.isEmpty() && partitions().anyMatch(each -> !each.reads.isEmpty());
  }

  void serve() {
    if (!partitions.isEmpty()
        && primary.replica.state.exists()
        && !primary.replica.state.isBusy()
        && primary.readRight.groundFor(oldestNanos, node.parts.env().nanos())
            != ReadRight.Ground.NONE) {
      visit(Reads::serve);
    }
  }

  void expire(long nowNanos) {
    if (!partitions.isEmpty() && nowNanos - oldestNanos > Reads.PATIENCE_NANOS) {
      visit(reads -> reads.expire(nowNanos));
    }
  }

  private void visit(Consumer<Reads> action) {
    List.copyOf(partitions).forEach(each -> action.accept(each.reads));
    partitions.removeIf(each -> each.reads.isEmpty());
    oldestNanos =
        partitions().mapToLong(each -> each.reads.nextTakenNanos()).min().orElse(Long.MAX_VALUE);
  }

  void clear() {
    partitions.clear();
    oldestNanos = Long.MAX_VALUE;
  }
}
