package dev.understudy.manager.serve;

import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.protocol.TimeCounts;
import dev.understudy.protocol.operations.OperatorMessage.Activity;
import dev.understudy.protocol.report.DiskUse;
import dev.understudy.protocol.report.NodeFigures;
import dev.understudy.protocol.report.ReportMessage.Report;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sums up what the nodes' reports say of their calls, loads and sizes. */
final class ActivityView {
  private static final int BUSIEST_NODES = 50;
  private static final int LARGEST = 20;

  /** Far more than all versions of a deployment's services have. */
  private static final int MOST_METHODS = 1000;

  private final ClusterState state;
  private final Fleet fleet;
  private final Map<String, TimeCounts> byMethod = new TreeMap<>();

  ActivityView(ClusterState state, Fleet fleet) {
    this.state = state;
    this.fleet = fleet;
  }

  void onReport(Report report) {
    if (report.figures() != null) {
      for (NodeFigures.MethodTimes each : report.figures().methods()) {
        if (byMethod.size() < MOST_METHODS || byMethod.containsKey(each.method())) {
          byMethod.merge(each.method(), each.times(), TimeCounts::plus);
        }
      }
    }
  }

  Activity activity(long raftTerm) {
    List<Activity.Load> loads = new ArrayList<>();
    Map<Integer, Long> sizes = new TreeMap<>();
    for (NodeView node : fleet.views()) {
      Report report = node.report();
      if (report == null || !node.health().isAlive()) {
        continue;
      }
      loads.add(
          new Activity.Load(
              node.node(),
              report.strain().busyPercent(),
              node.requestsPerSecond(),
              node.entry().ledPartitions(),
              report.commitWaits()));
      if (report.figures() != null) {
        for (DiskUse.Size size : report.figures().largest()) {
          sizes.merge(size.partition(), size.bytes(), Math::max);
        }
      }
    }
    loads.sort(Comparator.comparingInt(Activity.Load::busyPercent).reversed());
    return new Activity(
        raftTerm,
        byMethod.entrySet().stream()
            .map(each -> new NodeFigures.MethodTimes(each.getKey(), each.getValue()))
            .toList(),
        loads.stream().limit(BUSIEST_NODES).toList(),
        loads.isEmpty() ? 0 : loads.get(loads.size() / 2).busyPercent(),
        sizes.entrySet().stream()
            .filter(each -> state.hasConfig(each.getKey()))
            .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
            .limit(LARGEST)
            .map(each -> new Activity.Size(state.nameOf(each.getKey()), each.getValue()))
            .toList(),
        state.backupMillis());
  }
}
