package dev.understudy.state.copy;

import dev.understudy.env.Environment;
import java.util.ArrayDeque;
import java.util.function.IntSupplier;

/** Lets the copies of one direction take turns, evenly spaced at the node's pace. */
final class CopyTurns {
  /** A busy loop comes this late, and may make up for it. The windows bound the burst. */
  private static final long SLACK_NANOS = 10_000_000;

  /** Urgent copies get all turns but one in this many. */
  private static final int SHARE = 4;

  /** Bounds the time for which unpaced copies hold the loop. */
  private static final int TURNS_AT_ONCE = 32;

  private final Environment env;
  private final Pace pace;
  private final boolean sending;
  private final ArrayDeque<IntSupplier> urgent = new ArrayDeque<>(0);
  private final ArrayDeque<IntSupplier> ordinary = new ArrayDeque<>(0);
  private final Runnable admit = this::admit;
  private boolean due;
  private long freeNanos;
  private int turns;

  CopyTurns(Environment env, Pace pace, boolean sending) {
    this.env = env;
    this.pace = pace;
    this.sending = sending;
  }

  /** Queues a turn, which says how many bytes it moved. Each copy has at most one queued. */
  void request(boolean isUrgent, IntSupplier turn) {
    (isUrgent ? urgent : ordinary).add(turn);
    if (!due) {
      due = true;
      env.atEndOfTurn(admit);
    }
  }

  private void admit() {
    long now = env.nanos();
    for (int left = TURNS_AT_ONCE; !urgent.isEmpty() || !ordinary.isEmpty(); left--) {
      if (freeNanos > now || left == 0) {
        env.schedule(Math.max(1, freeNanos - now), admit);
        return;
      }
      boolean takeOrdinary = urgent.isEmpty() || (!ordinary.isEmpty() && ++turns % SHARE == 0);
      int bytes = (takeOrdinary ? ordinary : urgent).remove().getAsInt();
      freeNanos = Math.max(freeNanos, now - SLACK_NANOS) + pace.charge(sending, bytes, now);
    }
    due = false;
  }
}
