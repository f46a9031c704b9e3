package dev.understudy.manager.state;

import dev.understudy.protocol.NodeIds;
import java.util.List;

/**
 * What the managers remember of a partition beyond its configuration.
 *
 * @param heirs the nodes that left when the partition last came to await a stand-in. Each had every
 *     committed write. The last member is listed too for as long as that is sure to be still so.
 * @param outgoing the member that a learner is to replace, or {@link NodeIds#NONE}
 */
public record Notes(int partition, List<Integer> heirs, int outgoing) {
  static Notes none(int partition) {
    return new Notes(partition, List.of(), NodeIds.NONE);
  }

  public boolean isEmpty() {
    return heirs.isEmpty() && outgoing == NodeIds.NONE;
  }
}
