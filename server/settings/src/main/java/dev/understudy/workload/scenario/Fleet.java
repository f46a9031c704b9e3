package dev.understudy.workload.scenario;

/**
 * The {@code [fleet]} table. From {@code networkMbit} on it describes the emulator's hardware.
 *
 * @param loops the loops that each node's process runs
 * @param rackUplinkMbit 0 for no limit
 */
public record Fleet(
    int nodes,
    int racks,
    int managers,
    int partitions,
    int replicas,
    int loops,
    long networkMbit,
    long rackUplinkMbit,
    long latencyNanos,
    long diskSyncNanos,
    long diskMbPerSecond,
    long ballastBytes) {

  public int rackOf(int node) {
    return node % racks;
  }
}
