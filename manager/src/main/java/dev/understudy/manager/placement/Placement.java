package dev.understudy.manager.placement;

import java.util.List;
import java.util.function.IntPredicate;

/** An index of who holds what, and the choices that follow from it. It is soft state. */
public final class Placement {
  /** What a node may be given. */
  public enum Use {
    UP,
    DOWN,
    DRAINING
  }

  public Placement(int partitions, int replicas, int copysetsPerNode) {}

  /** Adds a node or changes it. */
  public void setNode(int node, int rack, Use use) {
    throw new UnsupportedOperationException();
  }

  /**
   * Records a partition's holders: its members, stand-in and learners, but not its formers.
   *
   * @param primary its primary, or {@link NodeIds#NONE}
   */
  public void setPartition(int partition, int primary, int[] holders) {
    throw new UnsupportedOperationException();
  }

  /** The candidate that should lead, which is the one that leads least; NONE if there is none. */
  public int choosePrimary(int[] candidates) {
    throw new UnsupportedOperationException();
  }

  /** A node that is up and allowed, to hold a replica or stand in beside those staying; or NONE. */
  public int chooseHolder(int[] staying, IntPredicate allowed) {
    throw new UnsupportedOperationException();
  }

  /** Up to {@code limit} moves, at most one a partition, among the movable partitions. */
  public List<Move> moves(int limit, IntPredicate movable) {
    throw new UnsupportedOperationException();
  }

  /** Sets a partition's recent requests a second, so that primaries are balanced by load too. */
  public void setLoad(int partition, int requestsPerSecond) {
    throw new UnsupportedOperationException();
  }
}
