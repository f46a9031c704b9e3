package dev.understudy.protocol.report;

import java.util.Comparator;

/**
 * What a node still holds of some partitions from streams that have ended.
 *
 * @param partitions how many of those that were asked about it covers
 * @param term the latest in which any of those streams has a committed entry
 * @param entries how many committed entries they have together
 */
public record Remnant(int partitions, long term, long entries) {
  public static final Comparator<Remnant> POOREST_FIRST =
      Comparator.comparingInt(Remnant::partitions)
          .thenComparingLong(Remnant::term)
          .thenComparingLong(Remnant::entries);
}
