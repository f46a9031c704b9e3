package dev.understudy.manager.placement;

import java.util.List;

/** The first placement of a new cluster. */
public final class Layout {
  public static final int DEFAULT_COPYSETS = 8;

  /** The copyset count that gives each partition nodes of its own, drawn at random. */
  public static final int RANDOM = 0;

  /** With fewer machines than replicas, a partition gets one member on each machine. */
  public static Layout of(List<Site> sites, int partitions, int replicas, int copysetsPerNode) {
    throw new UnsupportedOperationException();
  }

  /** The nodes of a partition, its primary first. */
  public int[] members(int partition) {
    throw new UnsupportedOperationException();
  }
}
