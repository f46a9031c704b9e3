package dev.understudy.state;

import dev.understudy.service.Versions;
import org.jspecify.annotations.Nullable;

/**
 * Why a state cannot go on. That may pass, and its log is whole, so it still counts as a copy and
 * gives nothing up until another replica's state has arrived.
 *
 * @param reason for an operator, who is told the partition besides
 * @param onlyPartitions how many of a stream's partitions have wholly stopped, or 0 if it is not
 *     about single ones
 */
public record Stop(String reason, Extent extent, boolean hasFailedARead, int onlyPartitions) {
  /** How much of the state is out of use. */
  public enum Extent {
    WHOLE,
    /** A read of some rows has failed, and may work again in a moment. The others are served. */
    PART_FOR_NOW,
    /** Some rows have stayed unreadable. That too may pass. */
    PART_UNREAD,
    /** Some rows are damaged. */
    PART
  }

  public static boolean isWhole(@Nullable Stop stop) {
    return stop != null && stop.extent == Extent.WHOLE;
  }

  /** Whether other rows, or the stream's other partitions, go on. */
  public boolean sparesTheRest() {
    return extent != Extent.WHOLE || onlyPartitions > 0;
  }

  /** Whether it is worth a copy. */
  public boolean lasts() {
    return extent != Extent.PART_FOR_NOW;
  }

  public Stop(String reason, Extent extent, boolean hasFailedARead) {
    this(reason, extent, hasFailedARead, 0);
  }

  public Stop(String reason) {
    this(reason, Extent.WHOLE, false);
  }

  /** The disk does not give what the state needs. */
  public static Stop unreadable(String what) {
    return new Stop(what + ". If every replica has stopped, mend one's disk", Extent.WHOLE, true);
  }

  /** The first release logged that call, and neither its result nor which code ran it. */
  public static Stop atForeignCall(long index, long ownVersion) {
    return new Stop(
        ("entry %d is a call that 6bfe78a or 0.1.0 logged, which only the code that first ran it"
                + " may run. If those are the jars that this node has, restart the nodes with --set"
                + " logged_by=%s. Otherwise restart them with those jars first")
            .formatted(index, Versions.name(ownVersion)));
  }
}
