package dev.understudy.node.link;

import dev.understudy.env.Environment;
import dev.understudy.state.NodeState;
import dev.understudy.state.ids.RequestIds;

/**
 * The longest window of request ids that this node has room for. Only a partition's log may decide
 * what it forgets, so the node tells its peers, and primaries log the shorter window.
 */
final class IdPressure {
  static final int NO_LIMIT = Integer.MAX_VALUE;

  /** Time for a shorter window to reach the primaries, and come back through their logs. */
  private static final long STEP_NANOS = 500_000_000L;

  private static final long CALM_NANOS = 30_000_000_000L;

  private final Environment env;
  private final NodeState state;
  private int limitMillis = NO_LIMIT;
  private long changedAt;

  IdPressure(Environment env, NodeState state) {
    this.env = env;
    this.state = state;
  }

  int limitMillis() {
    return limitMillis;
  }

  /** While there is plenty of room, the limit grows faster than any id ages. */
  private long calmNanos() {
    return state.idBytes() < state.mostIdBytes() / 4
        ? Math.min(CALM_NANOS, limitMillis * 1_000_000L / 2)
        : CALM_NANOS;
  }

  /** Halves the limit while the ids take too much, and doubles it after each calm period. */
  void onTick(long awake) {
    int usualMillis = state.idWindowMillis();
    if (state.hasTooManyIds() && awake - changedAt >= STEP_NANOS) {
      if (limitMillis == NO_LIMIT) {
        env.log(
            Environment.Level.WARN,
            "request ids take too much of the heap, so they expire early until fewer clients come");
      }
      limitMillis =
          Math.max(RequestIds.SHORTEST_WINDOW_MILLIS, Math.min(limitMillis, usualMillis) / 2);
      changedAt = awake;
    } else if (limitMillis != NO_LIMIT && awake - changedAt >= calmNanos()) {
      limitMillis = limitMillis >= usualMillis / 2 ? NO_LIMIT : 2 * limitMillis;
      changedAt = awake;
    }
  }
}
