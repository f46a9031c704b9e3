package dev.understudy.manager.state;

import dev.understudy.protocol.NodeIds;

/**
 * What the managers remember of a partition beyond its configuration.
 *
 * @param outgoing the member that a learner is to replace, or {@link NodeIds#NONE}
 */
public record Notes(int partition, int outgoing) {
  public static Notes none(int partition) {
    return new Notes(partition, NodeIds.NONE);
  }

  public boolean isEmpty() {
    return outgoing == NodeIds.NONE;
  }
}
