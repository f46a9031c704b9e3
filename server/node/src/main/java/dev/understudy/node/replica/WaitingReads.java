package dev.understudy.node.replica;

import dev.understudy.env.Work;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.node.replica.protocol.ReadRight;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;

/**
 * The partitions of a {@link LedStream} at which reads wait, by the age of their next read. Where a
 * lease or the stream's state keeps one waiting, it keeps all later ones too, so those are not
 * visited. Under overload there are thousands, and every commit and tick asks.
 */
final class WaitingReads {
  private final Replicas node;
  private final Primary primary;
  private final PriorityQueue<Place> line =
      new PriorityQueue<>(1, Comparator.comparingLong(Place::takenNanos));

  /** Those that have had their turn, and hold up nobody else. */
  private final List<PartitionInStream> passed = new ArrayList<>(0);

  /** The read that was next in that partition when it took the place. */
  private record Place(long takenNanos, PartitionInStream partition) {}

  WaitingReads(Replicas node, Primary primary) {
    this.node = node;
    this.primary = primary;
  }

  void note(PartitionInStream partition) {
    if (!partition.isInLineToRead && !partition.reads.isEmpty()) {
      partition.isInLineToRead = true;
      line.add(new Place(partition.reads.nextTakenNanos(), partition));
    }
  }

  Stream<LedPartition> partitions() {
    return line.stream().map(Place::partition);
  }

  boolean areAny() {
    return !line.isEmpty() && partitions().anyMatch(each -> !each.reads.isEmpty());
  }

  void serve() {
    while (!line.isEmpty() && mayServe(line.element().takenNanos)) {
      long takenNanos = line.element().takenNanos;
      PartitionInStream next = takeNext();
      next.reads.serve();
      if (next.reads.isEmpty()) {
        continue;
      } else if (next.state.isBusy()) {
        passed.add(next);
        continue;
      }
      note(next);
      if (next.reads.nextTakenNanos() <= takenNanos) {
        // The stream has yet to apply what this read must see.
        break;
      }
    }
    notePassed();
  }

  private boolean mayServe(long takenNanos) {
    return primary.replica.state.exists()
        && !primary.replica.state.isBusy()
        && primary.readRight.groundFor(takenNanos, node.parts.env().nanos())
            != ReadRight.Ground.NONE;
  }

  void expire(long nowNanos) {
    while (!line.isEmpty() && nowNanos - line.element().takenNanos > Reads.PATIENCE_NANOS) {
      PartitionInStream next = takeNext();
      next.reads.expire(nowNanos);
      passed.add(next);
    }
    notePassed();
  }

  private PartitionInStream takeNext() {
    node.parts.env().did(Work.PARTITION_LOOK);
    PartitionInStream next = line.remove().partition;
    next.isInLineToRead = false;
    return next;
  }

  private void notePassed() {
    if (!passed.isEmpty()) {
      passed.forEach(this::note);
      passed.clear();
    }
  }

  void clear() {
    line.clear();
  }
}
