package dev.understudy.protocol;

/**
 * A replica whose state cannot go on.
 *
 * @param blocksPartition whether it leads, and knows of no member that could
 * @param hasFailedARead whether its disk is the cause
 * @param onlyPartitions how many of a stream's partitions have stopped, or 0 for all
 */
public record StoppedReplica(
    int partition,
    boolean blocksPartition,
    String reason,
    boolean hasFailedARead,
    int onlyPartitions) {}
