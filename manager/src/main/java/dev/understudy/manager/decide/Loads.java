package dev.understudy.manager.decide;

import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.placement.Placement;
import dev.understudy.protocol.PartitionLoad;
import dev.understudy.protocol.report.ReportMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Tells the placement what the reports say of load, smoothed, and which nodes stay hot. */
final class Loads {
  private static final long SECOND_NANOS = 1_000_000_000L;

  /** One report is too short a sample: bursts and chance would decide what moves. */
  private static final long SMOOTHING_NANOS = 10 * SECOND_NANOS;

  private static final long HOT_FOR_NANOS = 60 * SECOND_NANOS;

  /** A lighter partition is never worth moving for its load, so it is not remembered. */
  private static final long LEAST_REQUESTS = 30;

  private final Standing standing;
  private final Map<Integer, Long> hotSinceNanos = new HashMap<>();
  private final Map<Integer, Long> listedNanos = new TreeMap<>();
  private long weighedNanos;

  Loads(Standing standing) {
    this.standing = standing;
  }

  void weigh(long now) {
    Placement placement = standing.state.placement();
    double weight = Math.min(1, (double) (now - weighedNanos) / SMOOTHING_NANOS);
    weighedNanos = now;
    for (NodeView view : standing.fleet.views()) {
      ReportMessage.Report report = view.report();
      if (report == null || !view.health().isAlive()) {
        continue;
      }
      placement.blendNodeLoad(view.node(), view.requestsPerSecond(), weight);
      for (PartitionLoad load : report.busiest()) {
        int partition = load.partition();
        if (load.requestsPerSecond() >= LEAST_REQUESTS && standing.state.hasPartition(partition)) {
          placement.blendPartitionLoad(partition, load.requestsPerSecond(), weight);
          listedNanos.put(partition, now);
        }
      }
    }
    listedNanos.entrySet().removeIf(listed -> forgetIfStale(listed, now));
    placement.markHot(
        node -> now - hotSinceNanos.computeIfAbsent(node, unused -> now) >= HOT_FOR_NANOS,
        hotSinceNanos::remove);
  }

  private boolean forgetIfStale(Map.Entry<Integer, Long> listed, long now) {
    boolean stale = now - listed.getValue() > SMOOTHING_NANOS;
    if (stale) {
      standing.state.placement().blendPartitionLoad(listed.getKey(), 0, 1);
    }
    return stale;
  }
}
