package dev.understudy.protocol;

/**
 * How far a full copy has come. The total is an estimate.
 *
 * @param stuck whether its receiver has long been unable to reach a source, or to store it
 */
public record CopyProgress(
    int partition, long receivedBytes, long totalBytes, long bytesPerSecond, boolean stuck) {}
