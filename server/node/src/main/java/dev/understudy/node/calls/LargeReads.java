package dev.understudy.node.calls;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Runs one connection's large reads only as fast as it carries their results. Otherwise those would
 * pile up ahead of the client's other answers, or be thrown away and read again.
 */
final class LargeReads {
  static final int LARGE_BYTES = 64 << 10;

  /** For results that are unsent, or expected of the reads that run. One more may pass it. */
  private static final long ROOM_BYTES = 3 << 20;

  private static final long MOST_WAITING_BYTES = 1 << 20;

  private final LongSupplier unsentBytes;
  private final ArrayDeque<Deferred> waiting = new ArrayDeque<>(0);
  private long waitingBytes;
  private long expectedBytes;
  private boolean starting;

  LargeReads(LongSupplier unsentBytes) {
    this.unsentBytes = unsentBytes;
  }

  /**
   * Takes a read with the size of its result. Returns false if too many wait. Otherwise {@link
   * #onEnded} must follow its start.
   */
  boolean offer(Deferred read) {
    if (waitingBytes > MOST_WAITING_BYTES) {
      return false;
    }
    waiting.add(read);
    waitingBytes += read.heldBytes();
    startThoseThatFit();
    return true;
  }

  void onEnded(int resultBytes) {
    expectedBytes -= resultBytes;
    startThoseThatFit();
  }

  void startThoseThatFit() {
    if (!starting) {
      starting = true;
      while (!waiting.isEmpty() && expectedBytes + unsentBytes.getAsLong() <= ROOM_BYTES) {
        Deferred read = waiting.remove();
        waitingBytes -= read.heldBytes();
        expectedBytes += read.size();
        read.start().run();
      }
      starting = false;
    }
  }

  boolean anyWait() {
    return !waiting.isEmpty();
  }

  /** Whether a result is far larger than what room was kept for, and finds no other. */
  boolean mustDrop(int resultBytes, int keptBytes) {
    return resultBytes > Math.max(LARGE_BYTES, 2 * keptBytes)
        && unsentBytes.getAsLong() > ROOM_BYTES;
  }

  void clear() {
    waiting.clear();
  }
}
