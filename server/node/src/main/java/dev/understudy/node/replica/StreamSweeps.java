package dev.understudy.node.replica;

import dev.understudy.env.Environment;
import dev.understudy.node.replica.due.DueTurns;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Has each stream that a loop leads sweep its {@link PartitionsInUse} once a second. They share one
 * pace, so that a failover's thousands of partitions are looked at behind the callers.
 */
final class StreamSweeps {
  private static final long PERIOD_NANOS = 1_000_000_000;
  private static final long STEP_NANOS = 1_000_000;

  /** About a fifth of a step's time. */
  private static final int BUDGET = 8 * PartitionsInUse.WAKING_COST;

  private final Replicas node;
  private final Environment env;
  private final Map<PartitionsInUse, Long> begunNanos = new LinkedHashMap<>(0);
  private final ArrayDeque<PartitionsInUse> sweeping = new ArrayDeque<>(0);
  private boolean isStepDue;

  StreamSweeps(Replicas node) {
    this.node = node;
    env = node.parts.env();
  }

  void add(PartitionsInUse partitions) {
    begunNanos.put(partitions, env.nanos());
  }

  void remove(PartitionsInUse partitions) {
    begunNanos.remove(partitions);
    sweeping.remove(partitions);
  }

  void onTick(long nowNanos) {
    boolean hasty = !begunNanos.isEmpty() && env.rarely("partitions rest at once");
    for (Map.Entry<PartitionsInUse, Long> each : begunNanos.entrySet()) {
      if (hasty || nowNanos - each.getValue() >= PERIOD_NANOS) {
        each.setValue(nowNanos);
        enqueue(each.getKey(), hasty);
      }
    }
    if (!isStepDue && !sweeping.isEmpty()) {
      step();
    }
  }

  void sweepSoon(PartitionsInUse partitions) {
    enqueue(partitions, false);
    stepSoon();
  }

  private void enqueue(PartitionsInUse partitions, boolean hasty) {
    if (!partitions.isSweeping()) {
      partitions.beginSweep(hasty);
      sweeping.add(partitions);
    }
  }

  private void stepSoon() {
    if (!isStepDue && !sweeping.isEmpty()) {
      isStepDue = true;
      env.schedule(STEP_NANOS, this::step);
    }
  }

  /** Streams take turns, so that one with a long way to go keeps no other's timers waiting. */
  private void step() {
    isStepDue = false;
    // With a longer queue at the workers, a step wakes only one partition.
    boolean isBusy = node.parts.state().queueNanos() > DueTurns.SHORT_QUEUE_NANOS;
    int left = isBusy ? PartitionsInUse.WAKING_COST : BUDGET;
    while (left > 0 && !sweeping.isEmpty()) {
      PartitionsInUse next = sweeping.remove();
      left = next.sweep(left);
      if (next.isSweeping()) {
        sweeping.add(next);
      }
    }
    stepSoon();
  }
}
