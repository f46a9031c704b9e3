package dev.understudy.state.heap;

/**
 * When to run an entry again that ended well once and has now failed. The cause may pass: a busy
 * host, a full heap, or code that needs more stack until it has been compiled.
 */
final class Retries {
  /** A replay shares its cores with those of all other partitions, and its code is cold. */
  private static final int FIRST_PATIENCE = 16;

  private static final long FIRST_PAUSE_NANOS = 10_000_000_000L;
  private static final int MOST_DOUBLINGS = 5;

  private long index;
  private int count;
  private long nextNanos;

  /** Returns whether another run of that entry is due, and counts it. The first is due at once. */
  boolean take(long failedIndex, long nanos) {
    if (failedIndex != index) {
      index = failedIndex;
      count = 0;
    } else if (nanos < nextNanos) {
      return false;
    }
    nextNanos = nanos + (FIRST_PAUSE_NANOS << Math.min(count++, MOST_DOUBLINGS));
    return true;
  }

  /** Whether that entry is run for another try, or to get there. */
  boolean covers(long entryIndex) {
    return entryIndex <= index;
  }

  /** How many times {@code call_time} such an entry may take. */
  int patience(long entryIndex) {
    return FIRST_PATIENCE << (covers(entryIndex) ? Math.min(count, MOST_DOUBLINGS) : 0);
  }
}
