package dev.understudy.log;

import java.util.ArrayDeque;
import java.util.List;

/**
 * Ends the log's files by their age, so that deleted data leaves a quiet node's disk too. Each
 * sweep has every partition checkpointed and begins a new file. The next one lets the earlier files
 * go. A sweep's mark is the number of the last segment that it has closed.
 */
final class SegmentExpiry implements StoredDeadline.Chore {
  private static final String FILE = "log-deadline";

  /** An entry may be carried forward until a checkpoint, and its file be reused once after that. */
  private static final int SWEEPS_IN_AN_AGE = 5;

  /** The pace of a round of checkpoints that restarts have made late. */
  private static final long LATE_STEP_NANOS = 10_000_000;

  private record Owed(LoggedPartition partition, long index) {
    boolean isSettled() {
      return !partition.hasEntries()
          || partition.isShelved()
          || partition.checkpointedIndex() >= Math.min(index, partition.lastIndex());
    }
  }

  private final SharedLog log;
  private final long periodNanos;
  private final ArrayDeque<Owed> owed = new ArrayDeque<>();

  SegmentExpiry(SharedLog log, long ageNanos) {
    this.log = log;
    periodNanos = ageNanos / SWEEPS_IN_AN_AGE;
  }

  void start() {
    StoredDeadline.keep(log.env, FILE, () -> periodNanos, this);
  }

  @Override
  public void onStart(long mark) {
    log.segments.closeBefore(log.segments.addressAfter(mark));
  }

  @Override
  public long begin(long lastMark) {
    if (!log.segments.isWritable()) {
      return lastMark;
    }
    log.env.reached("log: a sweep begins a new file");
    log.trimmer.expire(log.segments.addressAfter(lastMark));
    log.segments.closeNewest();
    log.writer.wake();
    resume(lastMark, 0);
    return log.segments.newest().number;
  }

  /** Checkpoints are spread over half of a period, since all at once would hold up the syncs. */
  @Override
  public void resume(long mark, long passedNanos) {
    owed.clear();
    log.all().stream()
        .map(partition -> new Owed(partition, partition.lastIndex()))
        .filter(each -> !each.isSettled())
        .forEach(owed::add);
    long lateNanos = Math.min(periodNanos / 2, owed.size() * LATE_STEP_NANOS);
    askForCheckpoints(List.copyOf(owed), 0, Math.max(lateNanos, periodNanos / 2 - passedNanos));
  }

  @Override
  public boolean isDone() {
    while (!owed.isEmpty() && owed.element().isSettled()) {
      owed.remove();
    }
    return owed.isEmpty();
  }

  private void askForCheckpoints(List<Owed> all, int next, long withinNanos) {
    if (next < all.size()) {
      if (!all.get(next).isSettled()) {
        log.listener.onCheckpointWanted(all.get(next).partition.number);
      }
      log.env.schedule(
          withinNanos / all.size(), () -> askForCheckpoints(all, next + 1, withinNanos));
    }
  }
}
