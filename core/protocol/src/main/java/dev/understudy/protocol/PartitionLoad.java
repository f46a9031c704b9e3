package dev.understudy.protocol;

/** How busy a partition is at its primary. */
public record PartitionLoad(int partition, long requestsPerSecond) {}
