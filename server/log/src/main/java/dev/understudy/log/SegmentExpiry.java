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
  private final long earlyNanos;
  private long closedEnd;

  /** A start does not know how old its files are, so it closes them and lets them go at once. */
  private int earlySweeps;

  SegmentExpiry(SharedLog log, long ageNanos) {
    this.log = log;
    periodNanos = ageNanos / SWEEPS_IN_AN_AGE;
    earlyNanos = Math.min(periodNanos, LogSettings.firstPurgeNanos(ageNanos));
    earlySweeps = log.segments.count() == 0 ? 0 : 2;
  }

  void schedule() {
    log.env.schedule(pauseNanos(), this::sweep);
  }

  private long pauseNanos() {
    return earlySweeps > 0 ? earlyNanos : periodNanos;
  }

  private void sweep() {
    boolean isWritable = log.segments.isWritable();
    earlySweeps -= isWritable && earlySweeps > 0 ? 1 : 0;
    schedule();
    if (isWritable) {
      log.env.reached("log: a sweep begins a new file");
      log.trimmer.expire(closedEnd);
      closedEnd = log.segments.closeNewest();
      log.writer.wake();
      askForCheckpoints(List.copyOf(log.all()), 0, pauseNanos() / 2);
    }
  }

  /** They are spread over half of a pause, since all at once would hold up the log's syncs. */
  private void askForCheckpoints(List<LoggedPartition> partitions, int next, long withinNanos) {
    if (next < partitions.size()) {
      LoggedPartition partition = partitions.get(next);
      if (partition.hasEntries()
          && !partition.isShelved()
          && partition.checkpointedIndex() < partition.lastIndex()) {
        log.listener.onCheckpointWanted(partition.number);
      }
      log.env.schedule(
          withinNanos / partitions.size(),
          () -> askForCheckpoints(partitions, next + 1, withinNanos));
    }
  }
}
