package dev.understudy.protocol;

import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * How busy a partition or a stream is at its primary.
 *
 * @param workMicros what its calls take in a second
 */
public record PartitionLoad(
    int partition, long requestsPerSecond, List<KeyLoad> hotKeys, long workMicros) {
  public PartitionLoad(int partition, long requestsPerSecond) {
    this(partition, requestsPerSecond, List.of(), 0);
  }

  /** Adds those of a node's hot keys whose partitions go by its number. */
  public PartitionLoad naming(List<KeyLoad> keys, IntUnaryOperator numberOf) {
    return new PartitionLoad(
        partition,
        requestsPerSecond,
        keys.stream().filter(key -> numberOf.applyAsInt(key.partition()) == partition).toList(),
        workMicros);
  }
}
