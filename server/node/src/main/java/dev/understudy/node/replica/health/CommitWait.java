package dev.understudy.node.replica.health;

import dev.understudy.node.link.NodeParts;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.node.replica.protocol.PrimaryPartitions;
import dev.understudy.node.replica.protocol.Replica;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.operations.Span;

/**
 * Times how long a primary's callers have waited for a commit. That decides when a partition goes
 * on without a member, and the managers and the timeline hear of it.
 */
public final class CommitWait {

  /** P4 has room for a successor that does not know of a shorter wait. */
  private static final long LONG_WAIT_NANOS = 1_000_000_000L;

  private final Primary primary;
  private final Replica replica;
  private final PrimaryPartitions partitions;
  private final NodeParts parts;

  /** Since when a caller has waited for a commit and none has come, or 0. */
  private long askedNanos;

  private long openedNanos;
  private long movedNanos;

  /** Whether a timer, a message or a refused write has waited since the last commit. */
  private boolean isUnloggedCallWaiting;

  /** Whether the timeline has yet to hear of a commit since a new term or a member's failure. */
  private boolean owesFirstCommit;

  public CommitWait(Primary primary) {
    this.primary = primary;
    replica = primary.replica;
    partitions = primary.partitions;
    parts = replica.node.parts;
  }

  /** For how long some caller has waited for a write to commit. */
  public long nanos() {
    long sinceNanos = replica.writeWaitsSinceNanos == 0 ? askedNanos : replica.writeWaitsSinceNanos;
    return askedNanos != 0 && isCommitAwaited() ? parts.env().nanos() - sinceNanos : 0;
  }

  /**
   * Counts the wait from an earlier term on, if a write came again at once. Any term between them
   * that has committed is in this log.
   */
  public void inherit(long endedTerm, long waitedNanos) {
    if (primary.isLeading()
        && !primary.isServing()
        && endedTerm >= replica.log.termAt(primary.firstIndex() - 1)
        && endedTerm >= replica.config().forcedAt()
        && askedNanos != 0
        && askedNanos - openedNanos < CallMessage.RESEND_NANOS
        && waitedNanos > nanos()) {
      replica.writeWaitsSinceNanos = parts.env().nanos() - waitedNanos;
    }
  }

  /**
   * A read waits for one only behind an earlier term's write or a recovery, or behind a system
   * write.
   */
  private boolean isCommitAwaited() {
    if (partitions.hasWrites() || isUnloggedCallWaiting) {
      return true;
    } else if (!primary.isServing()) {
      return primary.isLeading() && !primary.isHistorySettled();
    }
    return partitions.isReadBehindSystemWrite();
  }

  /** When a standstill last ended, with leave to commit or with the first commit. */
  public long movedNanos() {
    return movedNanos;
  }

  public void onMoved() {
    movedNanos = parts.clock().turnNanos();
  }

  public void noteCaller() {
    if (askedNanos == 0 && isCommitAwaited()) {
      askedNanos = parts.clock().turnNanos();
    }
  }

  /**
   * Whether nothing may commit until something has waited for long enough (rule 1). The managers'
   * offer comes seconds after the failure, too late for the wait to begin only then.
   */
  public boolean decidesOnGoingAlone() {
    Config config = replica.config();
    return config.solo() == Config.Solo.OFFERED
        || (config.solo() == Config.Solo.FORBIDDEN
            && primary.followers.isShortOfAMachine()
            && !primary.canCommit());
  }

  public void noteUnloggedCall() {
    if (decidesOnGoingAlone()) {
      isUnloggedCallWaiting = true;
      noteCaller();
    }
  }

  public void endIfOver() {
    if ((askedNanos != 0 || replica.writeWaitsSinceNanos != 0)
        && primary.isLeading()
        && !isCommitAwaited()) {
      askedNanos = 0;
      // A write that an earlier term turned away unlogged is back by then, if anyone still waits.
      if (parts.clock().turnNanos() - openedNanos >= CallMessage.RESEND_NANOS) {
        replica.writeWaitsSinceNanos = 0;
      }
    }
  }

  /** A new term has begun, or a member has failed. */
  public void onReconfigured() {
    parts.noteStep(Span.Step.APPLIED);
    owesFirstCommit = true;
  }

  public void onTermOpened() {
    openedNanos = parts.clock().turnNanos();
  }

  /** Comes before the writes through that index are answered. */
  public void onCommit(long index) {
    if (owesFirstCommit) {
      onMoved();
      owesFirstCommit = false;
      parts.noteStep(Span.Step.FIRST_COMMIT);
    }
    long oldestNanos = partitions.oldestWriteNanos();
    if (oldestNanos != 0) {
      long waitedNanos = parts.clock().turnNanos() - oldestNanos;
      parts.state().observeWriteLatency(waitedNanos);
      parts.managers().noteCommit(waitedNanos);
      replica.node.writeDelay.onCommit(waitedNanos);
      if (waitedNanos >= Span.LATE_MILLIS * 1_000_000L) {
        parts.noteStep(Span.Step.LATE_COMMIT);
      }
    }
    isUnloggedCallWaiting = false;
    replica.writeWaitsSinceNanos = 0;
    askedNanos =
        index < replica.log.lastIndex() || partitions.hasWritesAfter(index)
            ? parts.clock().turnNanos()
            : 0;
  }

  /** Passes the wait on to the next term, here or elsewhere. */
  public void onResigning() {
    if (!partitions.hasWrites()) {
      return;
    }
    if (replica.writeWaitsSinceNanos == 0) {
      replica.writeWaitsSinceNanos = askedNanos;
    }
    if (nanos() >= LONG_WAIT_NANOS) {
      parts.managers().reportWait(replica.partition, primary.term, nanos());
    }
  }
}
