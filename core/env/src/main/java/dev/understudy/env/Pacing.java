package dev.understudy.env;

import java.util.function.DoubleSupplier;

/**
 * Decides how long a node holds back what it sends, so that one wake-up, one sync and one packet to
 * each peer serve many calls. That costs latency, so the gap is 0 unless the processors are getting
 * scarce and many peers are active. How much they send does not count, since the gap itself makes
 * that grow. The measurements are in journal/pacing.md.
 */
public final class Pacing {
  public static final long DEFAULT_LONGEST_GAP_NANOS = 8_000_000;

  private static final long PERIOD_NANOS = 250_000_000;

  /** Well above what heartbeats bring in a period. */
  private static final int ACTIVE_READS = 10;

  /** With fewer, frames fill by themselves as the load grows, and callers are often waiting. */
  private static final int LEAST_ACTIVE_PEERS = 6;

  /** The gap grows from nothing to its longest between these shares of the processors. */
  private static final double AMPLE_SHARE = 0.4;

  private static final double SCARCE_SHARE = 1;

  /** Sleeping for less saves nothing. */
  private static final long LEAST_GAP_NANOS = 200_000;

  private final long longestGapNanos;
  private final DoubleSupplier busyShare;
  private long gapNanos;
  private long periodEndNanos;
  private int activePeers;

  /** What is counted for one connection with another server. */
  public static final class Peer {
    private long periodEndNanos;
    private int reads;
  }

  /**
   * Starts with no gap.
   *
   * @param busyShare how much of the machine's processor time was taken since it was last asked
   */
  public Pacing(long longestGapNanos, DoubleSupplier busyShare) {
    this.longestGapNanos = longestGapNanos;
    this.busyShare = busyShare;
  }

  public void onRead(Peer peer) {
    if (peer.periodEndNanos != periodEndNanos) {
      peer.periodEndNanos = periodEndNanos;
      peer.reads = 0;
    }
    activePeers += ++peer.reads == ACTIVE_READS ? 1 : 0;
  }

  /** The least time between two sendings, or 0. */
  public long gapNanos(long nowNanos) {
    if (nowNanos >= periodEndNanos) {
      boolean gains = activePeers >= LEAST_ACTIVE_PEERS;
      long wanted = gains ? (long) (longestGapNanos * scarcity()) : 0;
      // The gap lowers the share that it follows, so larger steps would swing.
      gapNanos += (wanted - gapNanos) / (gains ? 4 : 2);
      periodEndNanos = nowNanos + PERIOD_NANOS;
      activePeers = 0;
    }
    return gapNanos < LEAST_GAP_NANOS ? 0 : gapNanos;
  }

  private double scarcity() {
    double beyondAmple = (busyShare.getAsDouble() - AMPLE_SHARE) / (SCARCE_SHARE - AMPLE_SHARE);
    return Math.max(0, Math.min(1, beyondAmple));
  }
}
