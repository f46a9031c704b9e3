package dev.understudy.protocol.wire;

/**
 * The large calls on one connection. A ping waits behind them, and a client that gave up and sent
 * them again would only fill a slow link further.
 */
public final class Upload {
  /** A call or result is large from this size on. */
  public static final int LARGE_BYTES = 64 << 10;

  /** 8 Mbit/s, for the bytes that the kernel has taken, whose progress cannot be seen. */
  private static final long NANOS_PER_BYTE = 1000;

  private static final long MOST_UNSEEN_BYTES = 4 << 20;

  /** A full link loses packets, but its other end is not quiet for this long. */
  private static final long CUT_OFF_NANOS = 1_000_000_000L;

  /** For how long the nodes may be busy passing a large call on. */
  private static final long REPLICATION_NANOS = 15_000_000_000L;

  private int pings;
  private long unconfirmedBytes;
  private long bytesBeforePing;
  private long backlogBytes;
  private long movedNanos;
  private long sentNanos;

  public void onSent(int bytes, long now) {
    movedNanos = unconfirmedBytes == 0 ? now : movedNanos;
    unconfirmedBytes += bytes;
    sentNanos = now;
  }

  public void onPing() {
    pings++;
    bytesBeforePing = unconfirmedBytes;
  }

  public void onPong(long now) {
    pings = Math.max(0, pings - 1);
    if (pings == 0) {
      unconfirmedBytes -= bytesBeforePing;
      bytesBeforePing = 0;
    }
    movedNanos = now;
  }

  /** Whether they explain why the node has not answered. */
  public boolean goesOn(Channel<?> channel, long now) {
    if (unconfirmedBytes == 0 || !channel.isOpen()) {
      return false;
    }
    long backlog = channel.backlogBytes();
    movedNanos = backlog < backlogBytes ? now : movedNanos;
    backlogBytes = backlog;
    return now - movedNanos < Math.min(unconfirmedBytes, MOST_UNSEEN_BYTES) * NANOS_PER_BYTE
        && channel.unacknowledgedNanos() < CUT_OFF_NANOS;
  }

  /** Later uploads do not lengthen a call's wait, or a stream of them would make it endless. */
  public boolean mayDelay(long callSentNanos, long now) {
    return sentNanos != 0 && now - Math.min(sentNanos, callSentNanos) < REPLICATION_NANOS;
  }
}
