package dev.understudy.state.heap;

/**
 * How much state a loop may save for the sake of single calls. A save takes as long as the state is
 * large, so one for every call would stall the worker.
 */
public final class SaveBudget {
  private static final int SMALLEST_CHARGE_BYTES = 1 << 10;
  private static final int LARGEST_STATE_BYTES = 1 << 20;

  /** That is 4 MB a second. */
  private static final long NANOS_PER_BYTE = 250;

  /** How much unused time counts. */
  private static final long SAVED_UP_NANOS = 1_000_000_000;

  /** A small state may be slow to save, as when it is compressed. */
  private static final long SLOW_NANOS = 10_000_000;

  private static final int PAUSE_PER_SLOW_SAVE = 10;

  /** Until one has been timed. A save that has been allowed cannot be called off. */
  private static final int MOST_UNTIMED_SAVES = 4;

  private int untimedSaves;
  private boolean isTimed;
  private long paidUntilNanos = Long.MIN_VALUE;

  /** Between two saves, while the last was slow. Otherwise 0. */
  private long pauseNanos;

  private long pausedSinceNanos;

  /** Takes the time from handing a save to the worker until it was done. */
  void onSaved(long tookNanos, long nanos) {
    pauseNanos = tookNanos > SLOW_NANOS ? PAUSE_PER_SLOW_SAVE * tookNanos : 0;
    pausedSinceNanos = nanos;
    isTimed = true;
  }

  /** Returns how many bytes were charged for saving such a state, or 0 if it may not be saved. */
  int take(int stateBytes, long nanos) {
    int charge = Math.max(stateBytes, SMALLEST_CHARGE_BYTES);
    long until = Math.max(paidUntilNanos, nanos - SAVED_UP_NANOS) + charge * NANOS_PER_BYTE;
    if (stateBytes > LARGEST_STATE_BYTES
        || (!isTimed && untimedSaves == MOST_UNTIMED_SAVES)
        || until > nanos
        || nanos - pausedSinceNanos < pauseNanos) {
      return 0;
    }
    pausedSinceNanos = nanos;
    paidUntilNanos = until;
    untimedSaves += isTimed ? 0 : 1;
    return charge;
  }
}
