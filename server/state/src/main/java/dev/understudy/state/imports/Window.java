package dev.understudy.state.imports;

/**
 * How many calls an import may have open at one node. It grows while they are answered nearly as
 * quickly as they ever were, and shrinks as they queue. So other callers wait only that much
 * longer, and the import gets what they leave.
 */
final class Window {
  /** A node needs about this much work in its queues to reach its peak. */
  private static final double ALLOWED_QUEUE_NANOS = 20e6;

  private static final double GAIN = 0.25;
  private static final double LEAST_CALLS = 4;

  private double calls = LEAST_CALLS;
  private long quickestNanos = Long.MAX_VALUE;
  private int open;

  int room() {
    return (int) calls - open;
  }

  void onSent(int count) {
    open += count;
  }

  void onAnswered(int count, long tookNanos) {
    quickestNanos = Math.min(quickestNanos, tookNanos);
    double slack = Math.max(-2, 1 - (tookNanos - quickestNanos) / ALLOWED_QUEUE_NANOS);
    // A window that is not used says nothing of what the node could take.
    if (slack < 0 || 2 * open >= calls) {
      calls = Math.max(LEAST_CALLS, calls + GAIN * slack * count);
    }
    open -= count;
  }
}
