package dev.understudy.protocol;

/**
 * Gives each of many partitions its turn in a change for which no write waits. Thousands of changes
 * at once would keep the nodes from their writes for far longer than any one change does.
 */
public enum Stagger {
  /** A node gives up its roles, well within the time for which it waits to stop. */
  LEAVE(16, 4_000_000, 6_000_000_000L),
  /** A node that is back is made a learner, or a member. Its partitions lack a copy meanwhile. */
  RETURN(128, 200_000, 3_000_000_000L);

  /**
   * The pace rises for this share of the time. The first changes take branches that compiled code
   * lacks, and the nodes are slow until it has been compiled anew.
   */
  private static final double RISE = 0.4;

  /** Its multiples lie evenly, so neighbours, which often share their nodes, are far apart. */
  private static final double GOLDEN_RATIO = 0.6180339887498949;

  private final int atOnce;
  private final long nanosEach;
  private final long longestNanos;

  Stagger(int atOnce, long nanosEach, long longestNanos) {
    this.atOnce = atOnce;
    this.nanosEach = nanosEach;
    this.longestNanos = longestNanos;
  }

  /** How long after the start of a change to so many partitions this one has its turn. */
  public long delayNanos(int partition, int partitions) {
    double ahead = partition * GOLDEN_RATIO % 1 * (1 - RISE / 2);
    double share = ahead < RISE / 2 ? Math.sqrt(2 * RISE * ahead) : ahead + RISE / 2;
    return (long) (share * (double) spanNanos(partitions));
  }

  /** How long a change to so many partitions takes. */
  public long spanNanos(int partitions) {
    return Math.min(nanosEach * Math.max(0, partitions - atOnce), longestNanos);
  }
}
