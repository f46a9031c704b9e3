package dev.understudy.protocol;

/**
 * A replica of a heap service whose state cannot go on.
 *
 * @param blocksPartition whether it leads, and knows of no member that could
 */
public record StoppedReplica(int partition, boolean blocksPartition, String reason) {
  /** Begins the reason if a store has failed a read. The released format has no field for that. */
  public static final String FAILED_READ = "a read for ";

  public boolean hasFailedARead() {
    return reason.startsWith(FAILED_READ);
  }
}
