package dev.understudy.client;

import dev.understudy.protocol.CallMessage.Share;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Decides which calls a link sends next. Only so many are at the node at once, and the rest go
 * oldest first, whatever their partition. A node works through what it gets in order, so after a
 * failure no call waits for a backlog that is younger than itself.
 */
final class SendQueue {
  /** A lane may run this many serials ahead of the next, since a node works faster on runs. */
  private static final int RUN_SERIALS = 512;

  /** With no answer for longer, a backlog may be due to a failure. */
  private static final long MOVING_NANOS = 250_000_000;

  /**
   * With a small share of a long queue, answers come in bursts that are up to a round trip apart.
   */
  private static final long MOST_SLACK_NANOS = 1_000_000_000;

  /** The calls at the node, less those of stalled lanes, which must not hold up the others. */
  int movingCalls;

  /** Whether the window was too small for all that waited when the link last sent. */
  boolean hasBacklog;

  boolean isDue;

  final GiveUps giveUps = new GiveUps();

  private long latestTookNanos;

  private final PriorityQueue<Turn> turns = new PriorityQueue<>(1);
  private final Window window = new Window();
  private long answeredNanos;

  /** Those of the lanes that have a turn. */
  int queuedCalls;

  /**
   * How many were moving when the link last sent. Answers come in batches, so it is less between.
   */
  private int inUse;

  /** A lane's place in the queue. It is void once the lane no longer holds it. */
  record Turn(long serial, Lane lane, SendQueue outbox) implements Comparable<Turn> {
    @Override
    public int compareTo(Turn other) {
      return Long.compare(serial, other.serial);
    }
  }

  /** Queues a lane, if it has something that it may send and no place yet. */
  void offer(Lane lane, long now) {
    if (lane.turn == null && lane.hasUnsent() && lane.maySend(now)) {
      lane.setTurn(new Turn(lane.firstUnsent().serial, lane, this));
      turns.add(lane.turn);
    }
  }

  /** Whether a call may leave at once, since all that wait will leave in this turn too. */
  boolean tryTakeAtOnce(long now) {
    boolean hasRoom =
        !hasBacklog && movingCalls + queuedCalls < window.calls() && !giveUps.areLasting(now);
    inUse = hasRoom ? movingCalls + 1 : inUse;
    return hasRoom;
  }

  void onAnswered(long tookNanos, boolean isWrite, long patienceNanos, long now) {
    answeredNanos = now;
    latestTookNanos = tookNanos;
    long mostNanos = giveUps.areLasting(now) ? GiveUps.PATIENCE_NANOS : Long.MAX_VALUE;
    window.onAnswered(tookNanos, isWrite, inUse, Math.min(mostNanos, patienceNanos), now);
  }

  void onTimedOut() {
    window.onTooSlow(inUse);
  }

  /** The node counts the calls of stalled lanes too, so its share alone may not stop a repeat. */
  void onCrowded() {
    if (movingCalls < window.share) {
      window.onTooSlow(inUse);
    }
  }

  void onShare(int calls) {
    window.share = calls;
  }

  /** What an answer takes while the node says that it has a queue, and otherwise 0. */
  long queueNanos() {
    return window.share < Share.MOST_CALLS ? latestTookNanos : 0;
  }

  boolean moves(long now) {
    return now - answeredNanos < MOVING_NANOS + Math.min(MOST_SLACK_NANOS, queueNanos());
  }

  /** Only if the window is full, which no one lane can make it. */
  boolean hasTooManyWaiting(long patienceNanos, long now) {
    return inUse >= window.calls()
        && Overload.isTooMany(queuedCalls, window.calls(), latestTookNanos, patienceNanos)
        && moves(now);
  }

  /** Half of what a single lane leaves free. */
  boolean hasSpareRoom() {
    return movingCalls < window.calls() - window.calls() / 16;
  }

  /** The lane that has waited longest. It may have left the queue since. */
  @Nullable Lane firstLane() {
    Turn first = turns.peek();
    return first == null ? null : first.lane;
  }

  boolean isEmpty() {
    return turns.isEmpty();
  }

  void send(NodeConnection link, long now) {
    List<Lane> sated = new ArrayList<>(0);
    while (movingCalls < window.calls() && !turns.isEmpty()) {
      int open = link.openCalls;
      Call newest = giveUps.takeNewest(now);
      if (newest != null) {
        sendOutOfTurn(newest, link, now);
      } else {
        sendInTurn(turns.remove(), link, sated, now);
      }
      if (link.openCalls > open) {
        giveUps.onSent(newest == null);
      }
    }
    sated.forEach(lane -> offer(lane, now));
    giveUps.trim();
    inUse = movingCalls;
    hasBacklog = !turns.isEmpty();
  }

  @SuppressWarnings("ReferenceEquality") // An equal turn may be on another link.
  private void sendInTurn(Turn turn, NodeConnection link, List<Lane> sated, long now) {
    Lane lane = turn.lane;
    if (lane.turn == turn) {
      lane.setTurn(null);
      Turn next = turns.peek();
      int run = giveUps.areLasting(now) ? 0 : RUN_SERIALS;
      long last = next == null ? Long.MAX_VALUE : next.serial + run;
      while (lane.hasUnsent()
          && lane.firstUnsent().serial <= last
          && lane.maySend(now)
          && hasRoomFor(lane)) {
        lane.send(lane.firstUnsent(), link, now);
      }
      if (hasRoomFor(lane)) {
        offer(lane, now);
      } else {
        sated.add(lane);
      }
    }
  }

  private void sendOutOfTurn(Call call, NodeConnection link, long now) {
    Lane lane = call.lane;
    if (lane.holdsUnsent(call) && lane.target == link && lane.maySend(now) && hasRoomFor(lane)) {
      lane.send(call, link, now);
    }
  }

  private boolean hasRoomFor(Lane lane) {
    return movingCalls < window.calls() && lane.inFlight() < mostOfOneLane();
  }

  /** A lane never takes the whole window, so a hot key leaves room for the others. */
  int mostOfOneLane() {
    return window.calls() * 7 / 8;
  }

  /** Forgets the queue. Its lanes must be taken back. */
  void clear() {
    turns.clear();
    window.share = Share.MOST_CALLS;
    hasBacklog = false;
  }
}
