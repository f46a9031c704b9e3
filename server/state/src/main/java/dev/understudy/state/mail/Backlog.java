package dev.understudy.state.mail;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;

/**
 * How much of an outbox is for one partition. It has no row while that is nothing.
 *
 * @param partitions how many the cluster has, which says what keys the target stands for
 * @param movedMillis when it began, or last shrank, by the logged time
 */
public record Backlog(int target, int partitions, long messages, long bytes, long movedMillis) {
  public static final Codec<Backlog> CODEC = Records.growing(Backlog.class);

  /**
   * A client retries a write that finds no room ahead of its other calls to the partition. That is
   * right while the backlog moves, and must not last as long as an outage.
   */
  private static final long STUCK_MILLIS = 3000;

  public boolean isStuckAt(long wallMillis) {
    return Math.abs(wallMillis - movedMillis) >= STUCK_MILLIS;
  }

  Backlog plus(long moreMessages, long moreBytes) {
    return new Backlog(target, partitions, messages + moreMessages, bytes + moreBytes, movedMillis);
  }

  Backlog movedAt(long millis) {
    return new Backlog(target, partitions, messages, bytes, millis);
  }
}
