package dev.understudy.log;

import java.util.List;

/**
 * Ends the log's files by their age, so that deleted data leaves a quiet node's disk too. Each
 * sweep has every partition checkpointed and begins a new file. The next one lets the earlier files
 * go.
 */
final class SegmentExpiry {
  /** An entry may be carried forward until a checkpoint, and its file be reused once after that. */
  private static final int SWEEPS_IN_AN_AGE = 5;

  private final SharedLog log;
  private final long periodNanos;
  private long closedEnd;

  SegmentExpiry(SharedLog log, long ageNanos) {
    this.log = log;
    periodNanos = ageNanos / SWEEPS_IN_AN_AGE;
  }

  void schedule() {
    log.env.schedule(periodNanos, this::sweep);
  }

  private void sweep() {
    schedule();
    if (log.segments.isWritable()) {
      log.env.reached("log: a sweep begins a new file");
      log.trimmer.expire(closedEnd);
      closedEnd = log.segments.closeNewest();
      log.writer.wake();
      askForCheckpoints(List.copyOf(log.all()), 0);
    }
  }

  /** They are spread over half of a period, since all at once would hold up the log's syncs. */
  private void askForCheckpoints(List<LoggedPartition> partitions, int next) {
    if (next < partitions.size()) {
      LoggedPartition partition = partitions.get(next);
      if (partition.hasEntries()
          && !partition.isShelved()
          && partition.checkpointedIndex() < partition.lastIndex()) {
        log.listener.onCheckpointWanted(partition.number);
      }
      log.env.schedule(
          periodNanos / 2 / partitions.size(), () -> askForCheckpoints(partitions, next + 1));
    }
  }
}
