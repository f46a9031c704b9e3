package dev.understudy.client;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a link's callers give up sooner than its queue moves, though they state no time-out.
 * The oldest call is then the next to be given up, so the newest goes first. See
 * journal/bugs/retry-storm-wastes-the-capacity.md.
 */
final class GiveUps {
  /** How long a queue at the node may then be, since it is worked off oldest first. */
  static final long PATIENCE_NANOS = 150_000_000;

  private static final long MEMORY_NANOS = 2_000_000_000;

  /** One call in so many is still the oldest, so that patient callers get their answers too. */
  private static final int OLDEST_EVERY = 8;

  private final ArrayDeque<Call> newest = new ArrayDeque<>(0);
  private long firstNanos;
  private long forgottenNanos;
  private long lastingUntilNanos;
  private int passes;

  /** A failure makes callers give up too, but not on calls that they make after it. */
  void onGivenUp(Call call, long now) {
    firstNanos = now < forgottenNanos ? firstNanos : now;
    forgottenNanos = now + MEMORY_NANOS;
    if (call.startedNanos > firstNanos) {
      lastingUntilNanos = forgottenNanos;
    }
  }

  boolean areLasting(long now) {
    return now < lastingUntilNanos;
  }

  void onStarted(Call call, long now) {
    if (areLasting(now)) {
      newest.addFirst(call);
    }
  }

  /** Lets go of the calls that have had their turn as the oldest. */
  void trim() {
    while (!newest.isEmpty() && !newest.getLast().lane.holdsUnsent(newest.getLast())) {
      newest.removeLast();
    }
  }

  /** The newest call, unless it is the turn of the oldest. It may have been sent or ended since. */
  @Nullable Call takeNewest(long now) {
    if (!areLasting(now)) {
      newest.clear();
      return null;
    }
    return passes < OLDEST_EVERY - 1 ? newest.poll() : null;
  }

  void onSent(boolean inTurn) {
    passes = inTurn ? 0 : passes + 1;
  }
}
