package dev.understudy.client;

import dev.understudy.env.Environment;
import dev.understudy.env.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Asks nodes for a time that a reader can start from. It must not be ahead, or the reader would
 * skip events, so it is the earliest of fresh answers and is never carried forward on the client's
 * clock.
 */
final class TimePoll {
  private static final int MOST_NODES = 8;
  private static final long PATIENCE_NANOS = 200_000_000;

  /** The client's clock may gain one part in so many on the nodes'. */
  private static final int DRIFT_DIVISOR = 6;

  private final Environment env;
  private final NodeConnections links;
  private final ClusterClock clock;
  private final List<NodeConnection> awaited = new ArrayList<>();
  private List<Consumer<LongUnaryOperator>> askers = new ArrayList<>();
  private @Nullable Timer timer;
  private long leastOffsetNanos;

  TimePoll(Environment env, NodeConnections links, ClusterClock clock) {
    this.env = env;
    this.links = links;
    this.clock = clock;
  }

  /** See {@link Client#askTime}. */
  void ask(Consumer<LongUnaryOperator> asker) {
    askers.add(asker);
    if (timer == null) {
      leastOffsetNanos = Long.MAX_VALUE;
      awaited.addAll(links.someThatAreWell(MOST_NODES));
      awaited.forEach(NodeConnection::askEarlierTime);
      timer = env.schedule(PATIENCE_NANOS, this::finish);
    }
  }

  void onTimeFrom(NodeConnection link, long wallMillis) {
    if (timer != null) {
      leastOffsetNanos = Math.min(leastOffsetNanos, 1_000_000 * wallMillis - env.nanos());
      if (awaited.remove(link) && awaited.isEmpty()) {
        timer.cancel();
        finish();
      }
    }
  }

  private void finish() {
    long now = env.nanos();
    long offsetNanos =
        leastOffsetNanos != Long.MAX_VALUE
            ? leastOffsetNanos
            : 1_000_000 * clock.millis(now) - now - clock.ageNanos(now) / DRIFT_DIVISOR;
    List<Consumer<LongUnaryOperator>> told = askers;
    askers = new ArrayList<>();
    timer = null;
    awaited.clear();
    told.forEach(each -> each.accept(nanos -> Math.floorDiv(nanos + offsetNanos, 1_000_000)));
  }
}
