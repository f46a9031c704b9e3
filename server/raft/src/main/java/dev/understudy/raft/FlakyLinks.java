package dev.understudy.raft;

import dev.understudy.env.Environment;
import java.util.ArrayDeque;

/**
 * Notices links that keep going quiet and coming back by themselves, as under heavy packet loss.
 * Another leader would fare no better, so the managers are then slower to give one up.
 */
final class FlakyLinks {
  /** More than one retransmission explains. */
  private static final long GAP_NANOS = 330_000_000L;

  private static final int GAPS = 3;
  private static final long MEMORY_NANOS = 20_000_000_000L;
  private static final int PATIENCE_FACTOR = 4;

  private final Environment env;
  private final ArrayDeque<Long> gapEndsNanos = new ArrayDeque<>();

  /** Until then even the stretched time-outs are known to be too short. */
  private long doubledUntilNanos = Long.MIN_VALUE;

  FlakyLinks(Environment env) {
    this.env = env;
  }

  /** A manager was heard after that long. One pause or cut counts once, however many it hit. */
  void onHeardAfter(long silentNanos) {
    long now = env.nanos();
    if (silentNanos >= GAP_NANOS
        && (gapEndsNanos.isEmpty() || gapEndsNanos.getLast() < now - silentNanos)) {
      noteGap();
    }
  }

  /** A leader that steps down never hears the end of that silence, so it counts at once. */
  void onSilenceGivenUpOn() {
    noteGap();
  }

  /**
   * A leader whose machine answered was replaced after that silence. Where cores are short, each
   * successor falls silent too, and none lasts long enough to be heard again.
   */
  void onLeaderReplacedAfter(long silentNanos) {
    if (silentNanos >= GAP_NANOS) {
      doubledUntilNanos = isNoisy() ? env.nanos() + MEMORY_NANOS : doubledUntilNanos;
      noteGap();
    }
  }

  private void noteGap() {
    gapEndsNanos.add(env.nanos());
    if (gapEndsNanos.size() > GAPS) {
      gapEndsNanos.remove();
    }
  }

  boolean isNoisy() {
    return gapEndsNanos.size() == GAPS && env.nanos() - gapEndsNanos.getFirst() < MEMORY_NANOS;
  }

  /** What a time-out should be now. */
  long stretch(long usual) {
    if (env.nanos() < doubledUntilNanos) {
      return 2 * PATIENCE_FACTOR * usual;
    }
    return isNoisy() ? PATIENCE_FACTOR * usual : usual;
  }
}
