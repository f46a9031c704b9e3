package dev.understudy.log;

import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * Stores the partitions' commit points a few times a second. Nothing waits for them: they only let
 * a restarted replica tell a committed entry from one that it may truncate.
 */
final class CommitPoints {
  private static final long DELAY_NANOS = 250_000_000;

  private final Environment env;
  private final Runnable wantBatch;
  private List<LoggedPartition> moved = List.of();
  private final PartitionWalk walk = new PartitionWalk();
  private boolean due;
  private long stores;

  CommitPoints(Environment env, Runnable wantBatch) {
    this.env = env;
    this.wantBatch = wantBatch;
  }

  /** Called for the first move since the partition's point was stored. */
  void onMoved(LoggedPartition partition) {
    if (moved.isEmpty()) {
      moved = new ArrayList<>();
      env.schedule(DELAY_NANOS, this::becomeDue);
    }
    moved.add(partition);
  }

  /** They ride on the next batch. Only a log that has gone idle writes one for them. */
  private void becomeDue() {
    due = true;
    long storesBefore = stores;
    env.schedule(
        DELAY_NANOS,
        () -> {
          if (stores == storesBefore) {
            wantBatch.run();
          }
        });
  }

  /** Ends a batch with those that have moved, if it is time. */
  void putDue(Encoder out) {
    if (due) {
      due = false;
      stores++;
      for (int i = 0; i < moved.size(); i++) {
        walk.before(moved, i, LoggedPartition::warmPositions);
        LoggedPartition partition = moved.get(i);
        partition.commitQueued = false;
        put(partition, out);
      }
      moved = List.of();
    }
  }

  /** A checkpoint already shows that its entries were committed. */
  static void put(LoggedPartition partition, Encoder out) {
    long index = Math.min(partition.committedIndex(), partition.writtenIndex());
    if (index > partition.checkpointedIndex()) {
      out.putByte(Batch.COMMITTED).putVar(partition.number);
      out.putVar(index).putVar(partition.termAt(index));
    }
  }
}
