package dev.understudy.cli.backup;

import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.ids.RequestIds;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The request ids that a restore brings along. An id does not tell its key, so each part of a
 * divided partition gets all of them, and its nodes hold them on their heaps.
 */
final class RestoredIds {
  /** A node sheds ids from an eighth of its heap on, so a busy source is somewhat above that. */
  private static final int ROOM_FACTOR = 2;

  private final boolean areForgotten;
  private final Partitions partitions;
  private final long nowMillis;
  private final AtomicLong savedBytes = new AtomicLong();

  RestoredIds(Partitions partitions, boolean areForgotten) {
    this.partitions = partitions;
    this.areForgotten = areForgotten;
    nowMillis = areForgotten ? partitions.clusterTime().toEpochMilli() : 0;
  }

  /** What is restored of one partition's ids. */
  byte[] of(byte[] all) {
    byte[] saved = RequestIds.withoutLandmarks(all);
    if (!areForgotten || saved.length == 0) {
      return saved;
    }
    RequestIds ids = RequestIds.decode(saved, 1);
    ids.forgetIssuedBefore(nowMillis);
    byte[] left = ids.encode();
    // What is left depends on the time, so a later run could not go on in the middle of it.
    if (left.length > Steps.STEP_BYTES) {
      throw new IllegalArgumentException(
          "many of the backup's request ids are dated ahead of this cluster's clock, and cannot be forgotten yet");
    }
    return left;
  }

  /** Counts one partition of the backup. Any thread may call it. */
  void count(byte[] saved) {
    savedBytes.addAndGet(RequestIds.decode(of(saved), 1).weightBytes());
  }

  /** Refuses what was counted, if the nodes cannot hold it so many times. */
  void requireRoom(int factor) {
    long neededBytes = savedBytes.get() * factor * partitions.replicas / partitions.nodes;
    long roomBytes =
        ROOM_FACTOR
            * partitions
                .askPrimary(0, LogMessage.Describe::new, LogMessage.Description.class)
                .idBytes();
    if (roomBytes > 0 && neededBytes > roomBytes) {
      throw new IllegalArgumentException(
          ("the backup's request ids would take %d MB of each node's heap, which has room for %d. Nothing was changed."
                  + " Use fewer partitions, or more or larger nodes. Or add --forget-ids: a retry of a saved write is then answered as expired")
              .formatted(neededBytes / 1_000_000, roomBytes / 1_000_000));
    }
  }
}
