package dev.understudy.manager;

/**
 * How eagerly a leading manager moves data.
 *
 * @param copyDelayNanos how long a missing replica may take to return before it is copied anew
 * @param copiesPerNode full copies that one node may send, and receive, at a time
 * @param copiesPerRack full copies that may leave, and enter, one rack at a time
 * @param rebalance whether primaries and replicas are evened out unasked
 * @param streamsPerLoop how many streams each loop should lead, or 0 to leave streams and lone
 *     partitions as they are. With 16, streams divide and merge by themselves, and a released
 *     cluster gathers its partitions. It is off until streams are the default; turn it on to grow a
 *     cluster that has them. See the journal's regrouping.md.
 */
public record Policy(
    long copyDelayNanos,
    int copiesPerNode,
    int copiesPerRack,
    boolean rebalance,
    int streamsPerLoop) {
  public static final Policy DEFAULTS = new Policy(60_000_000_000L, 4, 200, true, 0);

  public Policy {
    if (copyDelayNanos < 0 || copiesPerNode < 1 || copiesPerRack < 1) {
      throw new IllegalArgumentException(
          "the copy delay cannot be negative, and the limits on copies must be at least 1");
    }
  }
}
