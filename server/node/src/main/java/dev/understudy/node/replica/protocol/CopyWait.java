package dev.understudy.node.replica.protocol;

import dev.understudy.node.link.NodeParts;
import dev.understudy.protocol.AloneWait;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.wire.Levels;

/** Decides when a partition has waited long enough for a second machine with the state (rule 1). */
public final class CopyWait {
  /** A stand-in gives its backlog up so long before the limit, to be logging new writes by then. */
  private static final long SKIP_NANOS = 2_000_000_000L;

  /** On slow disks these use up the time that P4 leaves for a copy. */
  private static final int SYNCS_OF_A_FAILOVER = 20;

  /** The managers offer a log keeper 5 s after a failure, so this is what is left of the wait. */
  private static final long AFTER_AN_OFFER_NANOS = 3_000_000_000L;

  private static final long NEVER = Long.MAX_VALUE;

  private final Primary primary;
  private final NodeParts parts;

  /** Since when this term has needed a stand-in and could have had one, on the awake clock. */
  private long wantedSince = NEVER;

  /** Since when the managers have known of no other node for it, likewise. */
  private long offeredSince = NEVER;

  public CopyWait(Primary primary) {
    this.primary = primary;
    parts = primary.replica.node.parts;
  }

  /** Comes after the followers have been configured. */
  public void onConfigured() {
    boolean wanted =
        primary.followers.isShortOfAMachine()
            && primary.replica.config().solo() != Config.Solo.OFFERED;
    wantedSince = wanted ? Math.min(wantedSince, parts.clock().awakeNanos()) : NEVER;
    boolean isOffered = primary.replica.config().solo() == Config.Solo.OFFERED;
    offeredSince = isOffered ? Math.min(offeredSince, parts.clock().awakeNanos()) : NEVER;
  }

  /** Whether the partition may go on with one copy, whatever other machines there are. */
  public boolean hasAWriteWaited() {
    return primary.commitWait.nanos() >= AloneWait.USUAL_NANOS;
  }

  /**
   * Whether it may do so if there is no other machine. On slow disks, most of the wait has passed
   * before a write gets here.
   */
  public boolean mayGoOnAlone() {
    return hasAWriteWaited()
        || isFailureLongPast()
        || (primary.commitWait.nanos() > AloneWait.nanos(parts.log().syncNanos())
            && primary.replica.standstillNanos() >= AloneWait.USUAL_NANOS);
  }

  /**
   * A quiet partition's first write need not wait anew, or a caller would wait for one partition
   * after another. Below the third level it does, since it would then rest on one disk.
   */
  private boolean isFailureLongPast() {
    return parts.switchboard().level() >= Levels.THIRD
        && primary.commitWait.nanos() > 0
        && parts.clock().awakeNanos() - offeredSince >= AFTER_AN_OFFER_NANOS
        && primary.replica.standstillNanos() >= AloneWait.USUAL_NANOS;
  }

  /**
   * Whether a stand-in has had its time to get the state. That runs from the failure on, or a write
   * that came late would wait beyond P4's limit.
   */
  public boolean isOver() {
    return leftNanos() <= 0;
  }

  public boolean isNearlyOver() {
    return leftNanos() <= SKIP_NANOS;
  }

  private long leftNanos() {
    if (!primary.followers.isShortOfAMachine() || !parts.managers().allowsOneCopy()) {
      return Long.MAX_VALUE;
    }
    long waitedNanos =
        Math.max(parts.clock().awakeNanos() - wantedSince, primary.commitWait.nanos());
    return AloneWait.USUAL_NANOS - SYNCS_OF_A_FAILOVER * parts.log().syncNanos() - waitedNanos;
  }
}
