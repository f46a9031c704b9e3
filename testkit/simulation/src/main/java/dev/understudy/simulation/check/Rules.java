package dev.understudy.simulation.check;

/** What a cluster was set up to keep. */
public record Rules(int partitions, int replicas, int minCopies) {}
