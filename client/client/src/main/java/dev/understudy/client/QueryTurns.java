package dev.understudy.client;

import dev.understudy.env.Environment;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Gives one node's partitions their turns for the reads that a feed makes of all at once: at its
 * start, and after each fault. Hundreds of thousands would stand in front of the nodes' other
 * callers, and spend their time-out there. See journal/streams-by-default.md.
 */
final class QueryTurns {
  private static final int MOST_UNDER_WAY = 512;

  /** A stream that is stuck must not keep the node's others waiting, so a read loses its place. */
  private static final long LONGEST_PLACE_NANOS = 1_000_000_000;

  private final Environment env;
  private final ArrayDeque<EventQueries> waiting = new ArrayDeque<>(0);

  /** With the time at which each began, oldest first. */
  private final Map<EventQueries, Long> underWay = new LinkedHashMap<>(0);

  QueryTurns(Environment env) {
    this.env = env;
  }

  void add(EventQueries queries) {
    waiting.add(queries);
    giveTurns();
  }

  void onEnded(EventQueries queries) {
    if (underWay.remove(queries) != null && !waiting.isEmpty()) {
      env.atEndOfTurn(this::giveTurns);
    }
  }

  /** Returns whether it is still needed. */
  boolean onTick(long nowNanos) {
    underWay.values().removeIf(beganNanos -> nowNanos - beganNanos >= LONGEST_PLACE_NANOS);
    giveTurns();
    return !underWay.isEmpty();
  }

  private void giveTurns() {
    while (!waiting.isEmpty() && underWay.size() < MOST_UNDER_WAY) {
      EventQueries next = waiting.remove();
      if (next.sendInItsTurn(this)) {
        underWay.put(next, env.nanos());
      }
    }
  }
}
