package dev.understudy.node.mail;

import dev.understudy.state.mail.Backlog;
import dev.understudy.state.mail.BlockedKeys;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Bounds what all the partitions that a loop leads have waiting. The limit for each pair cannot, as
 * there may be billions of pairs. Once the sum is at its bound, nothing new is sent to the targets
 * that have more than an even share of it. So it stays below twice the bound, and a partition that
 * is down refuses only its own senders.
 */
final class LoopBacklog {
  /** The bound is so many full backlogs of a pair, and at least 1 GiB. */
  private static final int FULL_BACKLOGS = 256;

  private static final long LEAST_BOUND_BYTES = 1L << 30;

  /** A pair that has a backlog is on the heap, which has room for a small part of the disk's. */
  private static final long PAIR_BYTES = 16 << 10;

  private static final long PERIOD_MILLIS = 100;

  private final BlockedKeys blockedKeys;
  private final int partitions;
  private final long boundBytes;
  private final Int2ObjectHashMap<Sum> byTarget = new Int2ObjectHashMap<>();
  private long weightBytes;
  private long judgedMillis;

  private static final class Sum {
    long weightBytes;

    /** When it began, or one of its backlogs last shrank, by the logged time. */
    long movedMillis;
  }

  LoopBacklog(BlockedKeys blockedKeys, int partitions) {
    this.blockedKeys = blockedKeys;
    this.partitions = partitions;
    boundBytes = Math.max(LEAST_BOUND_BYTES, FULL_BACKLOGS * blockedKeys.limitBytes());
  }

  /**
   * One pair's backlog has changed.
   *
   * @param movedMillis as in {@link Backlog}
   */
  void onChanged(int target, long bytesBefore, long bytes, long movedMillis) {
    long added = weightOf(bytes) - weightOf(bytesBefore);
    if (added == 0) {
      return;
    }
    weightBytes += added;
    Sum sum = byTarget.computeIfAbsent(target, (int absent) -> new Sum());
    if (sum.weightBytes == 0 || added < 0) {
      sum.movedMillis = Math.max(sum.movedMillis, movedMillis);
    }
    sum.weightBytes += added;
    if (sum.weightBytes == 0) {
      byTarget.remove(target);
    }
  }

  private static long weightOf(long bytes) {
    return bytes == 0 ? 0 : PAIR_BYTES + bytes;
  }

  void onTick(long nowMillis) {
    if (weightBytes < boundBytes) {
      blockedKeys.setFullTargets(Map.of());
    } else if (nowMillis - judgedMillis >= PERIOD_MILLIS) {
      judgedMillis = nowMillis;
      Map<Integer, Backlog> full = new TreeMap<>();
      byTarget.forEachInt(
          (target, sum) -> {
            if (sum.weightBytes > boundBytes / partitions) {
              full.put(
                  target, new Backlog(target, partitions, 0, sum.weightBytes, sum.movedMillis));
            }
          });
      blockedKeys.setFullTargets(full);
    }
  }
}
