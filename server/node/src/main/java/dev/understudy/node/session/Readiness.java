package dev.understudy.node.session;

import dev.understudy.env.Disk;
import dev.understudy.protocol.report.Debt;
import dev.understudy.protocol.report.Stage;

/**
 * Whether a supervisor may go on to the next node. While no leader answers, its last word stands
 * unless something has happened for which this node may have been dropped.
 */
final class Readiness {
  /** An empty file, which keeps a directory {@link Stage#NEW} across restarts. */
  private static final String NEW_MARK = "never-ready";

  private final Disk disk;
  private Stage stage;
  private Debt debt = Debt.COPIES;
  private long nextWordNanos;
  private boolean hasAsked;
  private boolean mayBeDropped;
  private boolean isComplaining;

  Readiness(Disk disk, boolean blank) {
    this.disk = disk;
    stage = blank || wasNeverReady(disk) ? Stage.NEW : Stage.STARTING;
    if (blank) {
      disk.open(NEW_MARK, Disk.Lane.BULK).close();
      syncMark();
    }
  }

  static boolean wasNeverReady(Disk disk) {
    return disk.filesAtStart().containsKey(NEW_MARK);
  }

  /** A node that waits for its peers cannot serve, and they may start only once it is ready. */
  boolean isReady(boolean serving, long nanos) {
    boolean isStale = nanos > nextWordNanos && (mayBeDropped || !hasAsked);
    return !isStale && (debt == Debt.DEFERRED || (debt == Debt.NONE && serving));
  }

  void onComplaints(boolean anyStands) {
    isComplaining = anyStands;
    mayBeDropped |= anyStands;
  }

  void onTrouble() {
    mayBeDropped = true;
  }

  /** Only a node that was paused asks so late. */
  void onAsked(long nanos) {
    mayBeDropped |= !hasAsked && nanos > nextWordNanos;
    hasAsked = true;
  }

  /** The latest report has its answer, and the next is due by that time. */
  void onCurrent(long dueNanos) {
    nextWordNanos = dueNanos;
    hasAsked = false;
    // A peer that is still missing may go on without this node at any time.
    mayBeDropped = isComplaining || debt == Debt.DEFERRED;
  }

  /** The managers may be a new cluster, in which a replacement would be ready with no data. */
  void onRejected() {
    debt = Debt.COPIES;
  }

  Stage stage() {
    return stage;
  }

  void onTold(Debt told) {
    debt = told;
    if (told == Debt.COPIES || stage == Stage.RUNNING) {
      return;
    }
    if (stage == Stage.NEW) {
      disk.delete(NEW_MARK, Disk.Lane.BULK, failure -> syncMark());
    }
    stage = told == Debt.NONE ? Stage.RUNNING : Stage.STARTING;
  }

  /** The log reports a failing disk. */
  private void syncMark() {
    disk.syncDirectory(Disk.Lane.BULK, failure -> {});
  }
}
