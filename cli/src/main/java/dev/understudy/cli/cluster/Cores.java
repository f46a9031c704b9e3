package dev.understudy.cli.cluster;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Gives each node cores of its own, out of those that this process may use. */
public final class Cores {
  private final int[] allowed = Linux.coresOf(ProcessHandle.current().pid()).stream().toArray();
  private final int perNode;
  private final int nodes;

  Cores(int perNode, int nodes) {
    this.perNode = perNode;
    this.nodes = nodes;
    if ((long) perNode * nodes >= allowed.length) {
      throw new IllegalArgumentException(
          "%d nodes of %d cores, and one core for the managers and the load, do not fit in the %d cores here"
              .formatted(nodes, perNode, allowed.length));
    }
  }

  String ofNode(int local) {
    return list(Arrays.stream(allowed, local * perNode, (local + 1) * perNode));
  }

  /** For the managers and the load. */
  String rest() {
    return list(Arrays.stream(allowed, nodes * perNode, allowed.length));
  }

  /** Moves this process off the cores to which a cluster's nodes on this machine are pinned. */
  public static void keepOffNodesOf(String address) {
    long self = ProcessHandle.current().pid();
    BitSet mine = Linux.coresOf(self);
    BitSet free = (BitSet) mine.clone();
    ProcessHandle.allProcesses()
        .filter(
            process ->
                Linux.commandOf(process.pid())
                    .containsAll(List.of(Commands.PINNED, "--managers=" + address)))
        .forEach(node -> free.andNot(Linux.coresOf(node.pid())));
    if (!free.isEmpty() && !free.equals(mine)) {
      Linux.run("sh", "-c", "taskset -a -p -c " + list(free.stream()) + " " + self + " || true");
    }
  }

  private static String list(IntStream cores) {
    return cores.mapToObj(Integer::toString).collect(Collectors.joining(","));
  }
}
