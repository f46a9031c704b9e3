package dev.understudy.state.work;

import java.util.function.IntConsumer;

/** Notices a heap that fills over many calls, none of which breaks a limit. */
final class HeapWatch {
  /** The collector seldom lets garbage alone take this much. */
  private static final double HIGH_SHARE = 0.75;

  /** After a report, the next waits until this much of the room that was left has gone too. */
  private static final double NEXT_STEP = 0.25;

  /** Takes how full the heap is, in percent. */
  IntConsumer listener = percent -> {};

  private double lowestSinceReport;

  void onSample(double share) {
    lowestSinceReport = Math.min(lowestSinceReport, share);
    if (share >= HIGH_SHARE && share - lowestSinceReport > NEXT_STEP * (1 - lowestSinceReport)) {
      lowestSinceReport = share;
      listener.accept((int) (100 * share));
    }
  }
}
