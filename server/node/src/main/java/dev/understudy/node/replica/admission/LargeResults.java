package dev.understudy.node.replica.admission;

import dev.understudy.state.NodeState;

/**
 * Slows the writes whose results would fill the heap. Every replica keeps a result for at least two
 * seconds, so a shorter window alone bounds nothing. They are never stopped, since what fills the
 * node may not be theirs, and other writes are not held up at all.
 */
public final class LargeResults {
  /** The writes that are open may be expected to bring this part of the node's room for ids. */
  private static final int OPEN_SHARE = 8;

  /**
   * A full node makes results at a pace that would fill its room in this time. Three replicas keep
   * each, and the window takes some seconds to shrink, so that adds about the same again.
   */
  private static final double REFILL_NANOS = 24e9;

  private static final long SPARE_NANOS = 2_000_000_000L;

  public final ResultSizes sizes = new ResultSizes();
  private final NodeState state;

  private long openBytes;
  private long pausedUntilNanos;

  /** Writes that are stuck keep their room, so one at a time may go beyond it, or until then. */
  private long spareTakenUntilNanos;

  public LargeResults(NodeState state) {
    this.state = state;
  }

  /**
   * Whether a write may be taken now.
   *
   * @param prompt whether nothing is known to hold it up
   */
  public boolean hasRoomFor(int expectedBytes, boolean prompt, long now) {
    return expectedBytes == 0
        || ((!isFull() || (prompt && now >= spareTakenUntilNanos))
            && (now >= pausedUntilNanos || !state.hasTooManyIds()));
  }

  private boolean isFull() {
    return openBytes >= state.mostIdBytes() / OPEN_SHARE;
  }

  /** Returns whether the write has taken the spare room. */
  public boolean onTaken(int expectedBytes, long now) {
    boolean spare = expectedBytes > 0 && isFull();
    spareTakenUntilNanos = spare ? now + SPARE_NANOS : spareTakenUntilNanos;
    openBytes += expectedBytes;
    if (expectedBytes > 0 && state.hasTooManyIds()) {
      pausedUntilNanos = now + (long) (REFILL_NANOS * expectedBytes / state.mostIdBytes());
    }
    return spare;
  }

  public void onEnded(int expectedBytes, boolean spare) {
    spareTakenUntilNanos = spare ? 0 : spareTakenUntilNanos;
    openBytes -= expectedBytes;
  }
}
