package dev.understudy.node.replica.admission;

import dev.understudy.node.replica.due.DueRoom;
import dev.understudy.state.calls.CallLimits;

/**
 * What requests and entries may take of a loop's heap on their way to the log and back.
 *
 * @param shareBytes the unit of all bounds here: a 32nd of the heap, up to 32 MiB
 */
public record HeapBudget(long shareBytes) {
  /** The largest request must fit. */
  public static final long LEAST_SHARE_BYTES = 5 << 20;

  /** More would only make calls wait longer. */
  private static final long MOST_REQUEST_BYTES = 16 << 20;

  /**
   * Each partition's part of a stretch costs as much as several entries, so long ones are cheap.
   */
  private static final long LONGEST_STRETCH_BYTES = 24 << 20;

  public static HeapBudget of(CallLimits limits) {
    return new HeapBudget(Math.max(LEAST_SHARE_BYTES, limits.uncommittedBytes()));
  }

  /** With more unsynced, the node asks its primaries to hold their writes. */
  public long saturatedLogBytes() {
    return 2 * shareBytes;
  }

  /** With more unsynced, it takes no further entries from them. */
  public long fullLogBytes() {
    return 4 * shareBytes;
  }

  /** For what clients watch. */
  public long watchBytes() {
    return 4 * shareBytes;
  }

  /** For each of the three parts of {@link Admission}. */
  public long requestBytes() {
    return Math.min(MOST_REQUEST_BYTES, shareBytes);
  }

  /** For each of the three parts of {@link DueRoom}. */
  public long dueBytes() {
    return requestBytes() / 2;
  }

  /** For old entries that one consumer has yet to take: a peer, or this node's store. */
  public int readBackBytes() {
    return (int) Math.min(LONGEST_STRETCH_BYTES, shareBytes);
  }
}
