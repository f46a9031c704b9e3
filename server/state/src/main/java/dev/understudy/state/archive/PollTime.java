package dev.understudy.state.archive;

/**
 * When a node was asked about its logs, by two clocks.
 *
 * @param ownMillis by the wall clock of the machine that asked
 * @param clusterMillis by the cluster's, or 0 if the node has not told it
 */
public record PollTime(long ownMillis, long clusterMillis) {
  /** The question came no earlier than this, if either clock is right. */
  public long earlierMillis() {
    return clusterMillis == 0 ? ownMillis : Math.min(ownMillis, clusterMillis);
  }
}
