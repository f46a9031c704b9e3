package dev.understudy.workload.report;

import org.jspecify.annotations.Nullable;

/**
 * What the cluster did from the start of the warm-up on.
 *
 * @param underReplicatedSeconds from the last fault until every partition was whole; null if never
 */
public record ClusterCounts(
    long reconfigurations,
    long fullCopies,
    long bytesCopied,
    @Nullable Double underReplicatedSeconds,
    double managerMessagesPerSecond) {}
