package dev.understudy.node.calls;

import dev.understudy.env.Environment;
import dev.understudy.node.link.NodeClock;
import java.util.ArrayDeque;

/**
 * Lets the calls of flooding keys in a few at a time, while other keys are called too. They share
 * every turn, frame and sync with the others, so no order of work could keep those quick. The pace
 * rises while the node has time to spare, so a key that is merely popular builds no backlog.
 */
final class FloodGate {
  private static final long STEP_NANOS = 1_000_000;

  /** A fraction of what a worker does in a step. See journal/hot-keys.md. */
  private static final int LEAST_STEP_COST = 16;

  /**
   * About half of it. More slows the other keys of the partition by some milliseconds, so it is
   * only for a key that has fallen behind, and never for bytes.
   */
  private static final int GENTLE_STEP_COST = 48;

  private static final int MOST_STEP_COST = 1024;

  /** Beyond this share of the busiest thread, in percent, the others' calls begin to queue. */
  private static final int BUSY_PERCENT = 80;

  /** In each tick. That share shows a change only after half a second. */
  private static final double RISE = 1.03;

  private static final double FALL = 0.95;

  /** Flooding keys may also have so many calls for each other one, since load is often uneven. */
  private static final int COST_FOR_EACH_OTHER = 2;

  /** What has not been used is kept for only so many steps, unless calls are waiting for it. */
  private static final int MOST_SAVED_STEPS = 2;

  private static final long FORGOTTEN_NANOS = 5_000_000_000L;
  private static final long ALONE_AFTER_NANOS = 100_000_000;
  private static final long MOST_WAITING_BYTES = 4 << 20;

  private final Environment env;
  private final NodeClock clock;
  private final ArrayDeque<Held> waiting = new ArrayDeque<>(0);
  private long waitingBytes;
  private long aloneFromNanos;
  private long steppedNanos;
  private long credit;
  private boolean stepping;
  private double stepCost = LEAST_STEP_COST;
  private boolean hasHeldBack;
  private boolean isBehind;

  /** A long turn lets many calls in at once, which is no backlog unless the next finds it too. */
  private long lastQueueNanos;

  private record Held(Deferred call, long sinceNanos) {}

  FloodGate(Environment env, NodeClock clock) {
    this.env = env;
    this.clock = clock;
  }

  /** Takes how long the calls that it has let in wait behind each other. */
  void onTick(int busyPercent, long queueNanos) {
    isBehind |= stepCost >= GENTLE_STEP_COST && waitNanos() > Shares.QUEUE_NANOS;
    isBehind &= hasHeldBack;
    if (clock.turnNanos() - steppedNanos > FORGOTTEN_NANOS) {
      stepCost = LEAST_STEP_COST;
    } else if (Math.min(queueNanos, lastQueueNanos) > STEP_NANOS) {
      // The backlog must stay here, where the other keys of its partition pass it.
      stepCost = Math.max(LEAST_STEP_COST, stepCost / 2);
    } else if (busyPercent > BUSY_PERCENT) {
      stepCost = Math.max(LEAST_STEP_COST, FALL * stepCost);
    } else if (isBehind) {
      stepCost = Math.min(MOST_STEP_COST, RISE * stepCost);
    } else if (hasHeldBack && stepCost < GENTLE_STEP_COST) {
      stepCost = Math.min(GENTLE_STEP_COST, RISE * stepCost);
    }
    hasHeldBack = false;
    lastQueueNanos = queueNanos;
  }

  /** How long a call that comes now is held back. */
  long waitNanos() {
    return waiting.isEmpty() ? 0 : clock.turnNanos() - waiting.element().sinceNanos;
  }

  void onOtherCall() {
    aloneFromNanos = clock.turnNanos() + ALONE_AFTER_NANOS;
    credit += COST_FOR_EACH_OTHER;
  }

  /** Whether a flooding key has the node to itself. */
  boolean isOpen() {
    return waiting.isEmpty() && clock.turnNanos() >= aloneFromNanos;
  }

  boolean isFull() {
    return waitingBytes > MOST_WAITING_BYTES;
  }

  /** Takes a call whose size is its cost. */
  void add(Deferred call) {
    waiting.add(new Held(call, clock.turnNanos()));
    waitingBytes += call.heldBytes();
    if (!stepping) {
      credit = Math.min(credit + earned(), (long) (MOST_SAVED_STEPS * stepCost));
      step();
    }
  }

  private long earned() {
    long steps = (clock.turnNanos() - steppedNanos) / STEP_NANOS;
    steppedNanos += steps * STEP_NANOS;
    return steps * (long) stepCost;
  }

  private void step() {
    credit += earned();
    if (clock.turnNanos() >= aloneFromNanos) {
      releaseAll();
    }
    while (credit > 0 && !waiting.isEmpty()) {
      int bytesCost = waiting.element().call.size() - 1;
      credit -= 1 + (long) (bytesCost * Math.max(1, stepCost / GENTLE_STEP_COST));
      release();
    }
    stepping = !waiting.isEmpty();
    if (stepping) {
      hasHeldBack = true;
      env.reached("a flooding key's calls are paced");
      env.schedule(STEP_NANOS, this::step);
    }
  }

  void releaseAll() {
    while (!waiting.isEmpty()) {
      release();
    }
  }

  private void release() {
    Deferred call = waiting.remove().call;
    waitingBytes -= call.heldBytes();
    call.start().run();
  }
}
