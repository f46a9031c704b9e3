package dev.understudy.service.consumers;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;

/**
 * What a partition stores of a consumer group.
 *
 * @param createdIndex the entry that made it, which tells it from an earlier group of its name
 * @param knownCluster its consumers have heard if that cluster was promoted by force
 * @param heardRecoveries they have heard of so many of the partition's {@link Recoveries}
 */
public record GroupRow(
    long createdIndex,
    GroupSettings settings,
    GroupPosition position,
    long knownCluster,
    long heardRecoveries) {
  static final Codec<GroupRow> CODEC = Records.growing(GroupRow.class);

  public static GroupRow decode(byte[] value) {
    return CODEC.fromBytes(value);
  }

  GroupRow with(GroupSettings newSettings, GroupPosition newPosition) {
    return new GroupRow(createdIndex, newSettings, newPosition, knownCluster, heardRecoveries);
  }
}
