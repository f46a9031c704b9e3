package dev.understudy.state.work;

/** How long the worker takes for a call, as the loop sees it from the batches that come back. */
final class CallPace {
  /** What is at the worker can be neither refused nor passed, so slow calls get small batches. */
  private static final long BATCH_NANOS = 40_000_000;

  /** The time of a smaller batch tells mostly of wake-ups. */
  private static final int LEAST_CALLS = 8;

  /** Until some are timed. Otherwise a new process would run any backlog of messages at once. */
  private static final long PRESUMED_NANOS = 100_000;

  private long latestNanos;
  private long nanosEach;

  /** One slow batch may have met a pause, so it takes two. */
  void onBatch(int calls, long tookNanos) {
    if (calls >= LEAST_CALLS) {
      nanosEach = Math.min(latestNanos, tookNanos / calls);
      latestNanos = tookNanos / calls;
    }
  }

  long nanosFor(int calls) {
    return calls * nanosEach;
  }

  /** The first few count for nothing, so that batches stay large enough to correct the pace. */
  long nanosBehind(int calls) {
    return Math.max(0, calls - LEAST_CALLS) * likelyNanosEach();
  }

  long likelyNanosEach() {
    return nanosEach == 0 ? PRESUMED_NANOS : nanosEach;
  }

  /** What a call would cost if a full batch cost that much, however few rows it touches. */
  int partOfBatch(int cost) {
    return (int) Math.min(cost / LEAST_CALLS, nanosFor(cost) / BATCH_NANOS);
  }

  boolean fillsABatch(int calls) {
    return calls >= LEAST_CALLS && nanosFor(calls) >= BATCH_NANOS;
  }
}
