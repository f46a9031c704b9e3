package dev.understudy.protocol;

/**
 * A replica of a heap service whose state cannot go on.
 *
 * @param blocksPartition whether it leads, and knows of no member that could
 */
public record StoppedReplica(int partition, boolean blocksPartition, String reason) {}
