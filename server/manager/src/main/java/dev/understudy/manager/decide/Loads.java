package dev.understudy.manager.decide;

import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.health.OverloadedMachines;
import dev.understudy.manager.placement.Placement;
import dev.understudy.protocol.PartitionLoad;
import dev.understudy.protocol.report.ReportMessage;
import java.util.HashMap;
import java.util.Map;

/** Tells the placement what the reports say of load, smoothed, and which nodes stay hot. */
final class Loads {
  private static final long SECOND_NANOS = 1_000_000_000L;

  /** One report is too short a sample: bursts and chance would decide what moves. */
  private static final long SMOOTHING_NANOS = 10 * SECOND_NANOS;

  private static final long HOT_FOR_NANOS = 60 * SECOND_NANOS;

  /** A node regains a whole share of primaries in no less, so that its reports can object. */
  private static final long REGAIN_NANOS = 8 * SECOND_NANOS;

  /** A lighter partition is never worth moving for its load, so it is not remembered. */
  private static final long LEAST_REQUESTS = 30;

  private final PartitionFacts facts;
  private final Map<Integer, Long> hotSinceNanos = new HashMap<>();
  private final Map<Integer, Long> listedNanos = new HashMap<>();
  private final Map<Integer, Weighed> weighed = new HashMap<>();
  private long sweptNanos;

  /** The last report of a node that was counted. */
  private record Weighed(long sequence, long nanos) {}

  Loads(PartitionFacts facts) {
    this.facts = facts;
  }

  /** Takes the reports that are new. */
  void weigh(long now) {
    Placement placement = facts.state.placement();
    double fullPercent = facts.fleet.overloadedMachines().fullPercent();
    double fleetPercent = facts.fleet.overloadedMachines().fleetPercent();
    for (NodeView view : facts.fleet.views()) {
      ReportMessage.Report report = view.report();
      placement.setStrain(
          view.node(), (int) view.usualPercent(), view.usualPercent() > fullPercent);
      Weighed last = weighed.get(view.node());
      if (report != null && (last == null || last.sequence() != report.sequence())) {
        weighed.put(view.node(), new Weighed(report.sequence(), now));
        double weight =
            last == null ? 1 : Math.min(1, (double) (now - last.nanos()) / SMOOTHING_NANOS);
        placement.blendNodeLoad(view.node(), view.requestsPerSecond(), weight);
        report.busiest().forEach(load -> blend(load, weight, now));
        ration(view, fleetPercent, now - (last == null ? now : last.nanos()));
      }
    }
    forgetUnlisted(now);
    placement.markHot(
        node -> now - hotSinceNanos.computeIfAbsent(node, unused -> now) >= HOT_FOR_NANOS,
        hotSinceNanos::remove);
  }

  /** Gives a node that has been behind a little more for each report that shows room. */
  private void ration(NodeView view, double fleetPercent, long shownNanos) {
    OverloadedMachines overloadedMachines = facts.fleet.overloadedMachines();
    Placement placement = facts.state.placement();
    if (!overloadedMachines.isDoubted(view)) {
      placement.endRation(view.node());
    } else if (!overloadedMachines.showsRoom(view, fleetPercent)) {
      placement.ration(view.node(), 0);
    } else if (placement.leadsItsShare(view.node())) {
      overloadedMachines.onProven(view);
    } else {
      placement.ration(view.node(), (double) Math.min(shownNanos, SECOND_NANOS) / REGAIN_NANOS);
    }
  }

  private void blend(PartitionLoad load, double weight, long now) {
    if (load.requestsPerSecond() >= LEAST_REQUESTS && facts.state.hasConfig(load.partition())) {
      facts
          .state
          .placement()
          .blendPartitionLoad(load.partition(), load.requestsPerSecond(), weight);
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
