package dev.understudy.manager.serve;

import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Room;
import dev.understudy.protocol.operations.OperatorMessage.DiskStatus;
import dev.understudy.protocol.report.DiskUse;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sums up the nodes' disks for an operator. */
final class DiskView {
  /** Placement has begun to make room well before, so no other node has enough either. */
  private static final int WARNING_PERCENT = 85;

  /** A machine's loops share its free space, so one of them speaks for it. */
  private final Map<Integer, DiskUse> byMachine = new TreeMap<>();

  private final Set<String> nearlyFull = new LinkedHashSet<>();
  private final Set<String> filling = new LinkedHashSet<>();
  private long usedBytes;

  static @Nullable DiskStatus statusOf(@Nullable DiskUse use) {
    return use == null
        ? null
        : new DiskStatus(use.usedBytes(), use.freeBytes(), use.reserveBytes());
  }

  void add(int node, DiskUse use) {
    byMachine.putIfAbsent(NodeIds.machine(node), use);
    usedBytes += use.usedBytes();
    if (use.room() != Room.ENOUGH) {
      nearlyFull.add(NodeIds.processName(node));
    } else if (100 * use.stateBytes() > WARNING_PERCENT * use.capacityBytes()) {
      filling.add(NodeIds.processName(node));
    }
  }

  DiskStatus total() {
    return new DiskStatus(
        usedBytes,
        byMachine.values().stream().mapToLong(DiskUse::freeBytes).sum(),
        byMachine.values().stream().mapToLong(DiskUse::reserveBytes).sum());
  }

  int nearlyFull() {
    return nearlyFull.size();
  }

  List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    if (!nearlyFull.isEmpty()) {
      warnings.add(
          "the disks of %s are nearly full, and their partitions may refuse writes that add data. Add nodes, delete data or enlarge the disks"
              .formatted(Rollout.some(nearlyFull, "nodes")));
    }
    if (!filling.isEmpty()) {
      warnings.add(
          "the data of %s takes over %d%% of its room: add nodes"
              .formatted(Rollout.some(filling, "nodes"), WARNING_PERCENT));
    }
    return warnings;
  }
}
