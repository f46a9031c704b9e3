package dev.understudy.protocol;

/** How far a full copy has come. The total is an estimate. */
public record CopyProgress(
    int partition, long receivedBytes, long totalBytes, long bytesPerSecond) {}
