package dev.understudy.workload.scenario;

import java.util.List;

/**
 * The {@code [fleet]} table. From {@code networkMbit} on it describes the emulator's hardware.
 *
 * @param loops the loops that each node's process runs
 * @param rackUplinkMbit 0 for no limit
 */
public record Fleet(
    int nodes,
    int racks,
    int zones,
    int managers,
    int partitions,
    int replicas,
    int loops,
    long networkMbit,
    long rackUplinkMbit,
    long latencyNanos,
    long zoneLatencyNanos,
    long diskSyncNanos,
    long diskMbPerSecond,
    long ballastBytes,
    List<Long> diskSizes) {

  /** The sizes are dealt to the nodes in turn. With 0, a disk is endless. */
  public long diskSizeOf(int node) {
    return diskSizes.get(node % diskSizes.size());
  }

  public int rackOf(int node) {
    return node % racks;
  }

  public int zoneOfNode(int node) {
    return rackOf(node) % zones;
  }

  public int zoneOfManager(int manager) {
    return manager % zones;
  }
}
