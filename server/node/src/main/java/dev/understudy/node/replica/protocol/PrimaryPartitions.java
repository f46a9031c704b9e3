package dev.understudy.node.replica.protocol;

import java.util.List;

/**
 * The partitions whose entries a {@link Primary} orders in its term, with their calls. Every index
 * here is one of the primary's log.
 */
public interface PrimaryPartitions {
  /** The log is complete, and new writes may be logged. */
  void onLeading();

  /** Runs the writes that had to wait, if they now can. */
  void runWaiting();

  /** Appends what has run in this turn. It follows {@link Appends#add}. */
  void logRan();

  /** The state has been given all through that index, which is committed. */
  void onApplied(long index);

  /** Lets through the waiting reads that have become safe. */
  void serveReads();

  /** Tells the primary of any timer or message that waits for a commit. */
  void lookForStrandedCalls(long nowNanos);

  void onTick(long nowNanos);

  /** The term has ended. */
  void abandon();

  /** Whether a write has been taken and not yet answered. */
  boolean hasWrites();

  /** Whether some write, logged or not, needs a commit beyond that index. */
  boolean hasWritesAfter(long index);

  /** When the oldest write that has begun to run was taken, or 0 if there is none. */
  long oldestWriteNanos();

  boolean hasWaitingReads();

  boolean isReadBehindSystemWrite();

  /** Whether writes wait until the cluster's time is known. */
  boolean awaitsTheTime();

  boolean hasLightCaller();

  /** What appending needs. See {@link dev.understudy.env.Warmable#listParts}. */
  void listPartsForAppending(List<Object> found);

  /** The rest. */
  void listParts(List<Object> found);

  /** Reads what the next answer needs into the processor's cache. The caller must keep the sum. */
  long warmOldest();
}
