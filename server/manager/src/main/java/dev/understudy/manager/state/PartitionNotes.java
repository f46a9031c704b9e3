package dev.understudy.manager.state;

import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import java.util.List;

/**
 * What the managers remember of a partition beyond its configuration.
 *
 * @param outgoing the member that a learner is to replace, or {@link NodeIds#NONE}
 * @param displaced the members that were lost only by starting with another disk, since the last
 *     proposal. One that the others may have committed without has {@link Member#LOST} as its boot.
 */
public record PartitionNotes(int partition, int outgoing, List<Member> displaced) {
  public PartitionNotes(int partition, int outgoing) {
    this(partition, outgoing, List.of());
  }

  public static PartitionNotes none(int partition) {
    return new PartitionNotes(partition, NodeIds.NONE);
  }

  public boolean isEmpty() {
    return outgoing == NodeIds.NONE && displaced.isEmpty();
  }
}
