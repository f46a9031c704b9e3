package dev.understudy.client;

import java.util.PriorityQueue;

/**
 * Decides which calls a link sends next. Only so many are at the node at once, and the rest go
 * oldest first, whatever their partition. A node works through what it gets in order, so after a
 * failure no call waits for a backlog that is younger than itself.
 */
final class Outbox {
  /** A lane may run this many serials ahead of the next, since a node works faster on runs. */
  private static final int RUN_SERIALS = 512;

  /** New calls wait for company until they are one for so many of those at the node. */
  private static final int GATHERED_SHARE = Integer.getInteger("gather", 4);
  private static final int LEAST = Integer.getInteger("least", 0);

  /** The calls at the node, less those of stalled lanes, which must not hold up the others. */
  int movingCalls;

  /** The calls that have been started since the link last sent. */
  int newCalls;

  /** Whether the queue holds more than new calls: a repeat, or a backlog. */
  boolean isUrgent;

  boolean isDue;
  boolean isGathering;

  private final PriorityQueue<Turn> turns = new PriorityQueue<>(1);
  private final Window window = new Window();

  /**
   * How many were moving when the link last sent. Answers come in batches, so it is less between.
   */
  private int inUse;

  /** A lane's place in the queue. It is void once the lane no longer holds it. */
  record Turn(long serial, Lane lane) implements Comparable<Turn> {
    @Override
    public int compareTo(Turn other) {
      return Long.compare(serial, other.serial);
    }
  }

  /** Queues a lane, if it has something that it may send and no place yet. */
  void offer(Lane lane, long now) {
    if (lane.turn == null && lane.hasUnsent() && lane.maySend(now)) {
      lane.turn = new Turn(lane.firstUnsentSerial(), lane);
      turns.add(lane.turn);
    }
  }

  void onAnswered(long tookNanos, long now) {
    window.onAnswered(tookNanos, inUse, now);
  }

  void onCrowded(long now) {
    window.onCrowded(movingCalls, now);
  }

  boolean isEmpty() {
    return turns.isEmpty();
  }

  /**
   * Whether to send now. A frame costs each side as much as a dozen calls, and a node that still
   * has many of this client's calls will not miss a few more for a moment.
   */
  boolean isWorthAFrame() {
    return isUrgent || movingCalls < LEAST || newCalls >= movingCalls / GATHERED_SHARE;
  }

  @SuppressWarnings("ReferenceEquality") // An equal turn may be on another link.
  void send(Link link, long now) {
    while (movingCalls < window.calls() && !turns.isEmpty()) {
      Turn turn = turns.remove();
      Lane lane = turn.lane;
      if (lane.turn == turn) {
        lane.turn = null;
        Turn next = turns.peek();
        long last = next == null ? Long.MAX_VALUE : next.serial + RUN_SERIALS;
        while (lane.hasUnsent()
            && lane.firstUnsentSerial() <= last
            && lane.maySend(now)
            && movingCalls < window.calls()) {
          lane.sendFirstUnsent(link, now);
        }
        offer(lane, now);
      }
    }
    inUse = movingCalls;
    newCalls = 0;
    isUrgent = !turns.isEmpty();
  }

  /** Forgets the queue. Its lanes must be taken back. */
  void clear() {
    turns.clear();
  }
}
