package dev.understudy.protocol;

/**
 * A heap partition whose state a node has failed to pass to the enabled version of the service.
 *
 * @param canRun whether the node keeps the version that saved the state
 */
public record Holdback(int partition, boolean canRun) {}
