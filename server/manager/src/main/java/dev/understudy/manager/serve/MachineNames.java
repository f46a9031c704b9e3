package dev.understudy.manager.serve;

import dev.understudy.protocol.NodeIds;
import java.util.Collection;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Names nodes for an operator. */
public final class MachineNames {
  public static final int MOST = 20;

  private MachineNames() {}

  /** The processes of some nodes, each once, or the first of many. */
  public static String of(Collection<Integer> nodes, String separator) {
    long count = machines(nodes).count();
    return machines(nodes)
            .limit(MOST)
            .map(machine -> NodeIds.processName(NodeIds.of(machine, 0)))
            .collect(Collectors.joining(separator))
        + (count > MOST ? " and " + (count - MOST) + " more" : "");
  }

  static Stream<Integer> machines(Collection<Integer> nodes) {
    return nodes.stream().map(NodeIds::machine).distinct().sorted();
  }
}
