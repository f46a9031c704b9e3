package dev.understudy.simulation.check;

/**
 * What a cluster was set up to keep.
 *
 * @param copyNanos how long one node takes to receive every partition, at half its bandwidth
 */
public record Rules(int partitions, int replicas, int minCopies, long copyNanos) {}
