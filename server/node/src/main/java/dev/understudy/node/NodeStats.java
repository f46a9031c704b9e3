package dev.understudy.node;

/**
 * A node's figures at one moment. Writes, reads and refusals count from its start.
 *
 * @param heldBytes the weight of the requests that wait for an answer
 * @param copies full copies being received
 */
public record NodeStats(
    int replicas,
    int primaries,
    int serving,
    int peers,
    long writes,
    long writesUnderThreeCopies,
    long reads,
    long refused,
    long heldBytes,
    long logBytes,
    long syncNanos,
    int copies) {

  /** The figures of a node that has not registered yet. */
  public static final NodeStats NONE = new NodeStats(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
}
