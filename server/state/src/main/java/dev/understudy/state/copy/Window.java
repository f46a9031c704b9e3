package dev.understudy.state.copy;

import static dev.understudy.state.copy.CopyMessage.PIECE_BYTES;

import java.util.ArrayDeque;

/**
 * The credit that one sender holds. All of it may be queued in the network ahead of live writes, so
 * it is kept to what the path carries in its shortest round trip, and a little more.
 */
final class Window {
  /**
   * The window shrinks when a piece comes this much later than the quickest, unless it is less than
   * twice as late, or the sender's writes can spare that.
   */
  private static final long LEAST_QUEUE_NANOS = 500_000;

  /** A node's copies may always have this much between them. It takes 1 ms at 1 Gbit/s. */
  private static final int NODE_FLOOR_BYTES = 4 * PIECE_BYTES;

  private static final long LONG_TRIP_NANOS = 20_000_000;
  private static final int URGENT_FLOOR_BYTES = 4 * PIECE_BYTES;
  private static final int MOST_BYTES = 64 * PIECE_BYTES;

  private final Path path;
  private final ArrayDeque<Long> grantedNanos = new ArrayDeque<>();
  private long creditBytes;
  private int limitBytes = PIECE_BYTES;

  /** What is known of the way from one source. A copy that starts amid others cannot learn it. */
  static final class Path {
    private long quickestNanos = Long.MAX_VALUE;
    private boolean losesCredits;

    private boolean isLong() {
      return quickestNanos != Long.MAX_VALUE && quickestNanos >= LONG_TRIP_NANOS;
    }
  }

  Window(Path path) {
    this.path = path;
  }

  void onCreditLost() {
    path.losesCredits = true;
  }

  boolean hasCredit() {
    return creditBytes > 0;
  }

  boolean hasRoom(int runningCopies) {
    return creditBytes <= 0
        || creditBytes + PIECE_BYTES <= Math.max(limitBytes, NODE_FLOOR_BYTES / runningCopies);
  }

  /**
   * Lost packets make pieces late as a queue does, and shrink the window until a long path stands
   * idle for a round trip after each piece, and any path for TCP's time-out after a lost credit. A
   * copy for which writes wait cannot afford that.
   */
  boolean leavesThePathIdle() {
    return (path.isLong() || path.losesCredits) && creditBytes + PIECE_BYTES <= URGENT_FLOOR_BYTES;
  }

  void grantPiece(long now) {
    creditBytes += PIECE_BYTES;
    grantedNanos.add(now);
  }

  /** Grows or shrinks the window by about a piece for each round trip. */
  void spend(int bytes, long spareNanos, long now) {
    if (bytes == PIECE_BYTES) {
      long tripNanos = now - grantedNanos.element();
      path.quickestNanos = Math.min(path.quickestNanos, tripNanos);
      int step = PIECE_BYTES * PIECE_BYTES / limitBytes;
      long queueNanos = Math.max(Math.max(LEAST_QUEUE_NANOS, spareNanos), path.quickestNanos);
      limitBytes += tripNanos - path.quickestNanos <= queueNanos ? step / 2 : -step;
      limitBytes = Math.max(PIECE_BYTES, Math.min(MOST_BYTES, limitBytes));
    }
    creditBytes -= bytes;
    while (!grantedNanos.isEmpty() && (grantedNanos.size() - 1L) * PIECE_BYTES >= creditBytes) {
      grantedNanos.remove();
    }
  }
}
