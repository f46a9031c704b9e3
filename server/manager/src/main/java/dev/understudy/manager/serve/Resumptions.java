package dev.understudy.manager.serve;

import dev.understudy.manager.health.Fleet;
import dev.understudy.manager.health.NodeView;
import dev.understudy.manager.link.NodeLink;
import dev.understudy.manager.state.ClusterState;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.StoppedReplica;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.report.ReportMessage;
import java.util.ArrayList;
import java.util.List;

/** Tells an operator of stopped replicas, and passes on the word to resume. */
final class Resumptions {
  private static final int MOST_SHOWN = 50;
  private static final String STAKES =
      """
      Nothing has changed. With --yes, `resume` does what is said of it above, which may change what \
      clients were told. A restart loses nothing, and may be enough: with every node up, with the \
      earlier JDK, or with a larger stack, heap or time for a call.""";

  private Resumptions() {}

  static String warning(ClusterState cluster, int node, StoppedReplica stopped) {
    String state =
        stopped.blocksPartition()
            ? "%s is out of service, as no replica can go on. On %s, %s"
            : "%s has a replica that awaits repair. On %s, %s";
    return state.formatted(
        cluster.nameOf(stopped.partition()), NodeIds.processName(node), stopped.reason());
  }

  /** The primary logs the decision, so nothing is committed here. */
  static OperatorMessage.Reply answer(
      OperatorMessage.Resume request, ClusterState state, Fleet fleet) {
    int number = state.numberOf(request.partition());
    List<String> lines = new ArrayList<>();
    for (NodeView view : fleet.views()) {
      NodeLink link = fleet.link(view);
      ReportMessage.Report report = view.report();
      if (link == null || report == null) {
        continue;
      }
      int before = lines.size();
      report.stopped().stream()
          .filter(StoppedReplica::blocksPartition)
          .filter(each -> number < 0 || each.partition() == number)
          .forEach(each -> lines.add(state.nameOf(each.partition()) + ": " + each.reason()));
      if (request.confirmed() && lines.size() > before) {
        link.send(new ReportMessage.Resume(request.partition()));
      }
    }
    if (lines.isEmpty()) {
      return new OperatorMessage.Refused("no such partition waits to be resumed");
    }
    String shown = String.join("\n", lines.subList(0, Math.min(lines.size(), MOST_SHOWN)));
    String end = request.confirmed() ? "Told to go on. `status` shows when it serves." : STAKES;
    return new OperatorMessage.Progress(true, 0, shown + "\n" + end);
  }
}
