package dev.understudy.manager;

import dev.understudy.manager.placement.Layout;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;
import java.util.Optional;

/**
 * What a cluster is created with. It never changes.
 *
 * @param expectedNodes the partitions are laid out once this many nodes (loops) have registered
 * @param minCopies 1 lets a partition go on with one copy when no other node is alive; 2 does not
 */
public record ClusterPlan(
    int partitions, int replicas, int expectedNodes, int minCopies, int copysetsPerNode) {
  public static final int MAX_PARTITIONS = 10_000_000;
  public static final int MAX_REPLICAS = 5;

  public ClusterPlan {
    require("partitions", partitions, 1, MAX_PARTITIONS);
    require("replicas", replicas, 1, MAX_REPLICAS);
    require("the number of nodes", expectedNodes, 1, 1_000_000);
    require("min_copies", minCopies, 1, Math.min(2, replicas));
    require("copysets per node", copysetsPerNode, 0, 1000);
  }

  public ClusterPlan(int partitions, int replicas, int expectedNodes) {
    this(partitions, replicas, expectedNodes, 1, Layout.DEFAULT_COPYSETS);
  }

  public byte[] encode() {
    return Records.codec(ClusterPlan.class).toBytes(this);
  }

  public static Optional<ClusterPlan> decode(byte[] bytes) {
    try {
      return Optional.of(Records.codec(ClusterPlan.class).fromBytes(bytes));
    } catch (MalformedException bad) {
      return Optional.empty();
    }
  }

  private static void require(String name, int value, int least, int most) {
    if (value < least || value > most) {
      throw new IllegalArgumentException(
          name + " must be from " + least + " to " + most + ", not " + value);
    }
  }
}
