package dev.understudy.node.link;

import dev.understudy.log.NodeLog;
import dev.understudy.node.Timing;
import java.util.function.LongPredicate;

/**
 * Gives up on the log's disk in half the usual time, if the stall is like nothing that this disk
 * has lately done and most peers' disks go on. Otherwise the stall may be a habit, or be shared,
 * and moving roles would not help.
 */
final class DiskWatch {
  private static final int TIMES_THE_WORST = 4;
  private static final long MEMORY_NANOS = 60_000_000_000L;

  private final NodeLog log;
  private final long earliestNanos;
  private long position;
  private long stallNanos;
  private long worstNanos;
  private boolean hung;

  // These are on the awake clock.
  private long movedAt;
  private long worstForgottenAt;

  DiskWatch(NodeLog log, Timing timing) {
    this.log = log;
    earliestNanos = timing.diskStallNanos() / 2;
  }

  /** Whether the present stall has been judged to be a failure. */
  boolean isHung() {
    return hung;
  }

  /** The predicate says whether most peers have synced something since a time on that clock. */
  void onTick(long awake, LongPredicate peersSyncedSince) {
    long before = stallNanos;
    long pendingNanos = log.stalledNanos();
    if (pendingNanos == 0 || log.mark().position() != position) {
      position = log.mark().position();
      movedAt = awake;
    }
    stallNanos = Math.min(pendingNanos, awake - movedAt);
    if (awake >= worstForgottenAt) {
      worstNanos = 0;
    }
    if (stallNanos < before) {
      hung = false;
      remember(before, awake);
    }
    hung |=
        stallNanos >= Math.max(earliestNanos, TIMES_THE_WORST * worstNanos)
            && peersSyncedSince.test(awake - stallNanos / 2);
  }

  private void remember(long nanos, long awake) {
    if (TIMES_THE_WORST * nanos > earliestNanos) {
      worstNanos = Math.max(worstNanos, nanos);
      worstForgottenAt = awake + MEMORY_NANOS;
    }
  }
}
