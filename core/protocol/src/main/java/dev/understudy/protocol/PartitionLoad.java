package dev.understudy.protocol;

import java.util.List;

/**
 * How busy a partition is at its primary.
 *
 * @param workMicros what its calls take in a second
 */
public record PartitionLoad(
    int partition, long requestsPerSecond, List<KeyLoad> hotKeys, long workMicros) {
  public PartitionLoad(int partition, long requestsPerSecond) {
    this(partition, requestsPerSecond, List.of(), 0);
  }

  /** Adds those of a node's hot keys that are in this partition. */
  public PartitionLoad naming(List<KeyLoad> keys) {
    return new PartitionLoad(
        partition,
        requestsPerSecond,
        keys.stream().filter(key -> key.partition() == partition).toList(),
        workMicros);
  }
}
