package dev.understudy.service.consumers;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;

/**
 * What a partition stores of a consumer group.
 *
 * @param createdIndex the entry that made it, which tells it from an earlier group of its name
 * @param knownCluster with {@code knownVersion}, the latest history that its consumers know of
 * @param knownVersion they have heard of that cluster's recoveries up to this version
 */
public record GroupRow(
    long createdIndex,
    GroupSettings settings,
    GroupPosition position,
    long knownCluster,
    long knownVersion) {
  /** As the known version: consumers have yet to hear of a recovery, in whichever cluster. */
  public static final long UNTOLD = -1;

  static final Codec<GroupRow> CODEC = Records.growing(GroupRow.class);

  GroupRow with(GroupSettings newSettings, GroupPosition newPosition) {
    return new GroupRow(createdIndex, newSettings, newPosition, knownCluster, knownVersion);
  }
}
