package dev.understudy.manager.placement;

import java.util.List;

/**
 * The loads, in requests a second, by which moves are judged.
 *
 * @param hot a node that stays above this is relieved
 * @param warm relief ends here, well below {@code hot}, so that it does not soon start again
 * @param heavy a partition above this is not moved for the sake of counts
 */
record Heat(double hot, double warm, double heavy) {
  /** Skewed keys alone put the busiest node at about 1.3 times the mean. */
  private static final double HOT_FACTOR = 1.5;

  private static final double WARM_FACTOR = 1.25;

  /** Below this a node is nearly idle, whatever the others do. */
  private static final double IDLE_LOAD = 1000;

  /** At most one partition in this many can be heavy, which leaves enough to even out counts. */
  private static final double HEAVY_FACTOR = 4;

  static Heat of(Holdings holdings) {
    List<Holder> up = holdings.nodes().stream().filter(Holder::isUp).toList();
    double total = up.stream().mapToDouble(node -> node.load).sum();
    double mean = Math.max(IDLE_LOAD / HOT_FACTOR, total / Math.max(1, up.size()));
    double heavy = Math.max(IDLE_LOAD / 10, HEAVY_FACTOR * total / holdings.partitions());
    return new Heat(HOT_FACTOR * mean, WARM_FACTOR * mean, heavy);
  }
}
