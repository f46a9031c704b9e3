package dev.understudy.manager.placement;

import dev.understudy.protocol.Room;
import dev.understudy.protocol.report.DiskUse;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Says how full each node will be once it holds what the index says. Reports lag behind moves in
 * both directions, so going by the free space alone would move far too much. A node is full, at 1,
 * when only its reserve is left.
 */
final class Disks {
  /** Replicas are evened out only into nodes that stay below this. */
  static final double ROOMY = 0.7;

  /** Above this a node gives replicas away. The gap keeps them from being given back. */
  static final double TIGHT = 0.8;

  static final double FULL = 1;

  /** A peak is forgotten over about a thousand reports. */
  private static final double PEAK_KEPT = 0.999;

  private long reportedBytes;
  private long reportedStates;

  /** By how much a usual replica will grow before a move that begins now has freed its space. */
  long growthBytes;

  void onReport(Holder node, @Nullable DiskUse use) {
    node.shrunkBytes = shrunkBytes(node, use);
    count(node.disk, -1);
    node.disk = use;
    count(use, 1);
  }

  private long shrunkBytes(Holder node, @Nullable DiskUse use) {
    DiskUse before = node.disk;
    if (before == null || use == null) {
      return 0;
    }
    long expectedBytes = before.stateBytes() + (use.states() - before.states()) * usualBytes();
    return Math.max(
        0, (long) (PEAK_KEPT * (double) node.shrunkBytes) + expectedBytes - use.stateBytes());
  }

  private void count(@Nullable DiskUse use, long sign) {
    if (use != null && use.states() > 0) {
      reportedBytes += sign * use.stateBytes();
      reportedStates += sign * use.states();
    }
  }

  /** The size of a replica of which no more is known. */
  long usualBytes() {
    return reportedStates == 0 ? 0 : reportedBytes / reportedStates;
  }

  /** As any of those nodes has it, if it is among their largest. */
  long bytesOf(int partition, Iterable<Holder> holders) {
    return largeOn(holders).getOrDefault(partition, usualBytes());
  }

  private static Map<Integer, Long> largeOn(Iterable<Holder> holders) {
    Map<Integer, Long> bytes = new HashMap<>();
    for (Holder node : holders) {
      if (node.disk != null) {
        node.disk.largest().forEach(size -> bytes.putIfAbsent(size.partition(), size.bytes()));
      }
    }
    return bytes;
  }

  /** With so many more bytes. It is 0 for a node that does not tell its space. */
  double fill(Holder node, long moreBytes) {
    DiskUse use = node.disk;
    if (use == null) {
      return 0;
    }
    long comingBytes = (node.replicas - use.states()) * usualBytes();
    return (double) (use.stateBytes() + comingBytes + moreBytes) / use.capacityBytes();
  }

  /** Whether its replicas would not fit if they were as large as the other nodes'. */
  boolean isOutgrown(Holder node) {
    DiskUse use = node.disk;
    return use != null
        && reportedStates > use.states()
        && use.states() * usualBytesBeside(use) > use.capacityBytes();
  }

  /** What they would grow by. */
  long missedBytes(Holder node) {
    DiskUse use = node.disk;
    return use == null || reportedStates <= use.states()
        ? 0
        : Math.max(0, use.states() * usualBytesBeside(use) - use.stateBytes());
  }

  /** Whether its replicas would fit if they were so, and that one's copy fits beside them now. */
  boolean gainsRoomByCopies(Holder node, int partition, Iterable<Holder> holders) {
    DiskUse use = node.disk;
    return use != null
        && reportedStates > use.states()
        && (!isOutgrown(node) || couldLearnOnceShrunk(use))
        && DiskUse.allowsSmallerCopy(
            use.freeBytes(), largeOn(holders).getOrDefault(partition, usualBytesBeside(use)));
  }

  /** Others with more room keep more dead rows, which this one would merge away. */
  private boolean couldLearnOnceShrunk(DiskUse use) {
    long gainedBytes = use.stateBytes() - use.states() * usualBytesBeside(use);
    return DiskUse.allowsLearning(use.freeBytes() + gainedBytes, use.reserveBytes());
  }

  private long usualBytesBeside(DiskUse use) {
    return (reportedBytes - use.stateBytes()) / (reportedStates - use.states());
  }

  /** The same after the growth that is expected. */
  double fillSoon(Holder node, long moreBytes) {
    return fill(node, moreBytes + node.replicas * growthBytes);
  }

  /**
   * Whether it has room now, and would stay within that fill. It is roomy only if that will last.
   */
  boolean fits(Holder node, long bytes, double mostFill) {
    return node.disk == null
        || (node.disk.room() == Room.ENOUGH
            && (mostFill <= ROOMY ? fillSoon(node, bytes + growthBytes) : fill(node, bytes))
                <= mostFill);
  }

  /** Says of each partition of those holders whether it {@link #fits} into the node. */
  IntPredicate fitting(Iterable<Holder> holders, Holder node, double mostFill) {
    Map<Integer, Long> large = largeOn(holders);
    boolean usualFits = fits(node, usualBytes(), mostFill);
    return partition -> {
      Long bytes = large.get(partition);
      return bytes == null ? usualFits : fits(node, bytes, mostFill);
    };
  }
}
