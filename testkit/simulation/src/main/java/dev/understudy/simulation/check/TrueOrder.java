package dev.understudy.simulation.check;

import dev.understudy.protocol.Write;
import dev.understudy.workload.check.Hints;
import dev.understudy.workload.history.Request;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** When each write was first applied, for a check of the history that finds no order unaided. */
final class TrueOrder implements Hints {
  /** Of all partitions together. A longer run goes without hints for the rest. */
  private static final int MAX_WRITES = 400_000;

  private static final int MAX_PARTITIONS = 100;

  private final Map<String, Long> appliedNanos = new ConcurrentHashMap<>();

  /**
   * Writes beyond their partition's share. Threads race to add them, so they count only if all fit.
   */
  private final Map<String, Long> surplusNanos = new ConcurrentHashMap<>();

  private final AtomicLong surplus = new AtomicLong();
  private final int share;
  private final long[] latestNanos;
  private final int[] counts;

  TrueOrder(int partitions) {
    share = partitions <= MAX_PARTITIONS ? MAX_WRITES / partitions : 0;
    latestNanos = new long[partitions];
    counts = new int[latestNanos.length];
  }

  void onExecuted(int partition, Write write, long nanos) {
    boolean hasShare = counts[partition] < share;
    if (hasShare || (surplus.get() <= MAX_WRITES && surplus.incrementAndGet() <= MAX_WRITES)) {
      counts[partition]++;
      // Writes that are applied at one instant still have an order.
      latestNanos[partition] = Math.max(latestNanos[partition] + 1, nanos);
      (hasShare ? appliedNanos : surplusNanos)
          .putIfAbsent(AcceptedLosses.undated(AcceptedLosses.idOf(write)), latestNanos[partition]);
    }
  }

  void forget(Predicate<String> undatedIds) {
    appliedNanos.keySet().removeIf(undatedIds);
    surplusNanos.keySet().removeIf(undatedIds);
  }

  @Override
  public OptionalLong tookEffectNanos(Request request) {
    String id = AcceptedLosses.undated(request.id());
    Long nanos = appliedNanos.get(id);
    if (nanos == null && surplus.get() <= MAX_WRITES) {
      nanos = surplusNanos.get(id);
    }
    return nanos == null ? OptionalLong.empty() : OptionalLong.of(nanos);
  }
}
