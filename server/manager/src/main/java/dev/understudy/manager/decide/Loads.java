package dev.understudy.manager.decide;

import static dev.understudy.env.Nanos.SECOND;

import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.placement.Placement;
import dev.understudy.protocol.PartitionLoad;
import dev.understudy.protocol.report.ReportMessage;
import dev.understudy.protocol.wire.Levels;
import java.util.HashMap;
import java.util.Map;

/** Tells the placement what the reports say of work, smoothed, and which nodes stay hot. */
final class Loads {

  /** One report is too short a sample: bursts and chance would decide what moves. */
  private static final long SMOOTHING_NANOS = 10 * SECOND;

  private static final long HOT_FOR_NANOS = 30 * SECOND;

  /** A lighter partition is never worth moving for its load, so it is not remembered. */
  private static final long LEAST_WORK_MICROS = 5_000;

  private final PartitionFacts facts;
  private final Map<Integer, Long> hotSinceNanos = new HashMap<>();
  private final Map<Integer, Long> listedNanos = new HashMap<>();
  private final Map<Integer, Weighed> weighed = new HashMap<>();
  private long sweptNanos;
  private long dueNanos;

  /** The last report of a node that was counted. */
  private record Weighed(long sequence, long nanos) {}

  Loads(PartitionFacts facts) {
    this.facts = facts;
  }

  /** Takes the reports that are new, once a second. */
  void weigh(long now) {
    if (now < dueNanos) {
      return;
    }
    dueNanos = now + SECOND;
    Placement placement = facts.state.placement();
    // Below that level no node asks for primaries, so one that leads few gets them only this way.
    if (facts.state.level() >= Levels.THIRD) {
      placement.noteWhatEachCarries();
    }
    for (NodeView view : facts.fleet.views()) {
      ReportMessage.Report report = view.report();
      Weighed last = weighed.get(view.node());
      if (report != null && (last == null || last.sequence() != report.sequence())) {
        weighed.put(view.node(), new Weighed(report.sequence(), now));
        double weight =
            last == null ? 1 : Math.min(1, (double) (now - last.nanos()) / SMOOTHING_NANOS);
        placement.blendNodeLoad(view.node(), report.strain().workMicros(), weight);
        report.busiest().forEach(load -> blend(load, weight, now));
      }
    }
    forgetUnlisted(now);
    placement.markHot(
        node -> facts.fleet.find(node) != null && facts.fleet.view(node).isBusy(),
        node -> now - hotSinceNanos.computeIfAbsent(node, unused -> now) >= HOT_FOR_NANOS,
        hotSinceNanos::remove);
  }

  private void blend(PartitionLoad load, double weight, long now) {
    if (load.workMicros() >= LEAST_WORK_MICROS && facts.state.hasConfig(load.partition())) {
      facts.state.placement().blendPartitionLoad(load.partition(), load.workMicros(), weight);
      listedNanos.put(load.partition(), now);
    }
  }

  private void forgetUnlisted(long now) {
    if (now - sweptNanos < Math.max(SMOOTHING_NANOS, 2 * facts.fleet.reportIntervalNanos())) {
      return;
    }
    for (var listed = listedNanos.entrySet().iterator(); listed.hasNext(); ) {
      Map.Entry<Integer, Long> partition = listed.next();
      if (partition.getValue() < sweptNanos) {
        facts.state.placement().blendPartitionLoad(partition.getKey(), 0, 1);
        listed.remove();
      }
    }
    sweptNanos = now;
  }
}
