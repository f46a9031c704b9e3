package dev.understudy.simulation.check;

import dev.understudy.protocol.Write;
import dev.understudy.workload.check.Hints;
import dev.understudy.workload.history.Request;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** When each write was first applied, for a check of the history that finds no order unaided. */
final class TrueOrder implements Hints {
  /** Of all partitions together. A longer run goes without hints for the rest. */
  private static final int MAX_WRITES = 400_000;

  private static final int MAX_PARTITIONS = 100;

  private final Map<String, Long> appliedNanos = new ConcurrentHashMap<>();
  private final long[] latestNanos;
  private final int[] counts;

  TrueOrder(int partitions) {
    latestNanos = new long[partitions <= MAX_PARTITIONS ? partitions : 0];
    counts = new int[latestNanos.length];
  }

  void onExecuted(int partition, Write write, long nanos) {
    if (partition < counts.length && counts[partition] < MAX_WRITES / counts.length) {
      counts[partition]++;
      // Writes that are applied at one instant still have an order.
      latestNanos[partition] = Math.max(latestNanos[partition] + 1, nanos);
      appliedNanos.putIfAbsent(
          AcceptedLosses.undated(AcceptedLosses.idOf(write)), latestNanos[partition]);
    }
  }

  void forget(Predicate<String> undatedIds) {
    appliedNanos.keySet().removeIf(undatedIds);
  }

  @Override
  public OptionalLong tookEffectNanos(Request request) {
    Long nanos = appliedNanos.get(AcceptedLosses.undated(request.id()));
    return nanos == null ? OptionalLong.empty() : OptionalLong.of(nanos);
  }
}
