package dev.understudy.manager.state;

import dev.understudy.protocol.Config;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What the step from one configuration to the next means to each node, apart from the primary. A
 * copyset's partitions mostly take the same step one after another, so it is worked out once.
 */
public final class Change {
  /** By how much each node's count of partitions changes. */
  final int[] named;

  /** The same for those in which it is less than a member with the whole state. */
  final int[] lesser;

  private final int[] nodes;
  private final Config to;
  private final @Nullable Config from;

  private Change(Config to, @Nullable Config from) {
    this.to = to;
    this.from = from;
    int[] concerned = to.nodeIds();
    for (int node : from == null ? new int[0] : from.nodeIds()) {
      if (!to.names(node)) {
        concerned = Arrays.copyOf(concerned, concerned.length + 1);
        concerned[concerned.length - 1] = node;
      }
    }
    nodes = concerned;
    named = new int[nodes.length];
    lesser = new int[nodes.length];
    count(to, 1);
    if (from != null) {
      count(from, -1);
    }
  }

  /** The last change if that step is the same, or else a new one. */
  public static Change of(Config to, @Nullable Config from, @Nullable Change last) {
    return last != null && hasRolesOf(to, last.to) && hasRolesOf(from, last.from)
        ? last
        : new Change(to, from);
  }

  /** Those that either configuration names. */
  public int[] nodes() {
    return nodes;
  }

  private static boolean hasRolesOf(@Nullable Config config, @Nullable Config other) {
    return (config == null || other == null)
        ? config == null && other == null
        : config.hasNodesOf(other) && config.filling().equals(other.filling());
  }

  private void count(Config config, int sign) {
    for (int i = 0; i < nodes.length; i++) {
      if (config.names(nodes[i])) {
        named[i] += sign;
        lesser[i] += config.isComplete(nodes[i]) ? 0 : sign;
      }
    }
  }
}
