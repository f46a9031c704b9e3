package dev.understudy.manager.group;

import dev.understudy.manager.serve.MachineNames;
import dev.understudy.protocol.report.RebuildMessage.Enlisted;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells an operator what a rebuild waits for, and what is at stake in it. */
final class RebuildAdvice {
  private static final String UNKNOWN_NODES =
      "It cannot know that these are all the nodes, so start any other first.";

  private RebuildAdvice() {}

  static String waitingFor(List<Integer> machines) {
    if (machines.isEmpty()) {
      return "the rebuild waits for a node that knows the cluster; start the nodes with these"
          + " managers";
    }
    String names = MachineNames.of(machines, " ");
    return ("the rebuild waits for %s, which may hold the latest writes. Start what can be"
            + " started, and for what is gone for good run `understudy write-off %s --yes`")
        .formatted(names, machines.size() > MachineNames.MOST ? "--absent" : names);
  }

  static String dryRun(List<Enlisted> managers, @Nullable NodeCensus census) {
    String plan =
        "would make a new group of %s. The managers' history is lost, and every partition pauses to change its primary. "
            .formatted(
                managers.stream()
                    .map(each -> "manager:" + each.id())
                    .collect(Collectors.joining(" ")));
    List<Integer> awaited = census == null ? List.of() : census.awaitedMachines();
    if (census == null || !census.knowsTheCluster() || !awaited.isEmpty()) {
      return plan + "But " + waitingFor(awaited);
    }
    return "%sIt would go by what is stored on %s. %s %s"
        .formatted(
            plan, MachineNames.of(census.answeredNodes(), ", "), UNKNOWN_NODES, stakes(census));
  }

  private static String stakes(NodeCensus census) {
    if (!census.isRemembered()) {
      return "No manager remembers the cluster, so every partition would wait for `understudy recover`.";
    }
    long inDoubt = census.partitionsInDoubt();
    return "If the managers that are left were away during a `recover`, the writes since then would be given up."
        + (inDoubt == 0
            ? ""
            : " %d partitions have lost a witness or have no member that ran on, and would wait for `understudy recover`."
                .formatted(inDoubt));
  }
}
