package dev.understudy.node;

import dev.understudy.env.Connection;

/**
 * The times on which failure detection and leases rest.
 *
 * @param heartbeatNanos the longest gap between heartbeats on a link
 * @param leaseNanos how long a grant lets a primary read alone; with 0, every read takes a round
 * @param graceNanos how long a node that granted a lease waits before it may take over
 * @param suspicionNanos the silence after which a node complains of a peer that is often late
 * @param diskStallNanos how long a change may wait for its sync before a node gives up its roles,
 *     if some peer's disk does much better. A third of it is enough if most do.
 * @param leavesOut whether a stream goes on without a member that is only late. Beside a rack that
 *     keeps pausing, the p99 is then 25 to 62 ms in place of 114 to 169. It is off because those
 *     writes are acknowledged on two disks while three nodes are up, and mere noise does that to 10
 *     to 29% of them. Turn it on where short waits matter more than surviving two failures at once.
 *     See the journal's leaving-backups-out.md.
 */
public record Timing(
    long heartbeatNanos,
    long leaseNanos,
    long graceNanos,
    long suspicionNanos,
    long diskStallNanos,
    boolean leavesOut) {

  /** A restarted node has forgotten its grants, so it assumes this grace. */
  public static final long MAX_GRACE_NANOS = 2_000_000_000L;

  public static final Timing DEFAULTS =
      new Timing(50_000_000L, 120_000_000L, 144_000_000L, 700_000_000L, 1_500_000_000L, false);

  public Timing {
    require(heartbeatNanos >= 2_000_000, "the heartbeat must be at least 2 ms");
    require(leaseNanos >= 0, "the lease cannot be negative");
    require(graceNanos <= MAX_GRACE_NANOS, "the grace must be at most 2 s");
    require(
        leaseNanos <= graceNanos && graceNanos - leaseNanos >= leaseNanos / 10,
        "the grace must be at least 1.1 times the lease, to allow for clocks that drift by 4%");
    require(suspicionNanos / 2 >= heartbeatNanos, "suspicion must take at least two heartbeats");
    require(diskStallNanos > 0, "the disk stall limit must be positive");
  }

  /** How often a node looks at its links and at the partitions that wait for something. */
  public long tickNanos() {
    return heartbeatNanos / 2;
  }

  /** The silence after which a node complains of a peer whose machine refuses connections. */
  public long refusedNanos() {
    return Math.min(suspicionNanos, unreachableNanos());
  }

  /**
   * For how long a peer's kernel must be silent for an early complaint. The silence may begin a
   * heartbeat before the outage, which must outlast a retransmission. A live kernel acknowledges
   * however busy its machine is, so this does not grow with a node's patience.
   */
  public long unreachableNanos() {
    return Math.max(suspicionNanos / 3, heartbeatNanos + Connection.RETRANSMISSION_NANOS);
  }

  /** The silence after which a node complains of a peer that has lately always been on time. */
  public long surpriseNanos() {
    return Math.min(
        suspicionNanos, Math.max(suspicionNanos / 7 * 4, unreachableNanos() + 2 * heartbeatNanos));
  }

  /** The gap between messages that any busy machine may cause, however often they are sent. */
  public long hiccupNanos() {
    return Math.max(heartbeatNanos, 100_000_000L);
  }

  /**
   * The suspicion time, but long enough for TCP to repeat a segment twice. The times that must
   * outlast a lossy network or a cold start are multiples of this.
   */
  public long setbackNanos() {
    return Math.max(suspicionNanos, Connection.RETRANSMISSION_NANOS * 7 / 2);
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
