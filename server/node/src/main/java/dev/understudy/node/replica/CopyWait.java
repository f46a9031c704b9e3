package dev.understudy.node.replica;

import dev.understudy.node.link.NodeParts;
import dev.understudy.protocol.Config;

/** Decides when a partition has waited long enough for a second machine with the state (rule 1). */
final class CopyWait {
  /**
   * Outlasts a staggered restart, and leaves time within P4's limit for the failure to be found.
   */
  private static final long LIMIT_NANOS = 8_000_000_000L;

  /** A stand-in gives its backlog up so long before the limit, to be logging new writes by then. */
  private static final long SKIP_NANOS = 2_000_000_000L;

  /** On slow disks these use up the time that P4 leaves for a copy. */
  private static final int SYNCS_OF_A_FAILOVER = 20;

  private static final long NEVER = Long.MAX_VALUE;

  private final Primary primary;
  private final NodeParts parts;

  /** Since when this term has needed a stand-in and could have had one, on the awake clock. */
  private long wantedSince = NEVER;

  CopyWait(Primary primary) {
    this.primary = primary;
    parts = primary.replica.node.parts;
  }

  /** Comes after the followers have been configured. */
  void onConfigured() {
    boolean wanted =
        primary.followers.isShortOfAMachine()
            && primary.replica.config().solo() != Config.Solo.OFFERED;
    wantedSince = wanted ? Math.min(wantedSince, parts.clock().awakeNanos()) : NEVER;
  }

  /** Whether the partition may go on with one copy, whatever other machines there are. */
  boolean hasAWriteWaited() {
    return primary.commitWait.nanos() >= LIMIT_NANOS;
  }

  /**
   * Whether a stand-in has had its time to get the state. That runs from the failure on, or a write
   * that came late would wait beyond P4's limit.
   */
  boolean isOver() {
    return leftNanos() <= 0;
  }

  boolean isNearlyOver() {
    return leftNanos() <= SKIP_NANOS;
  }

  private long leftNanos() {
    if (!primary.followers.isShortOfAMachine() || !parts.managers().allowsOneCopy()) {
      return Long.MAX_VALUE;
    }
    long waitedNanos =
        Math.max(parts.clock().awakeNanos() - wantedSince, primary.commitWait.nanos());
    return LIMIT_NANOS - SYNCS_OF_A_FAILOVER * parts.log().syncNanos() - waitedNanos;
  }
}
