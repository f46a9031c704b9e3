package dev.understudy.manager.state;

import java.util.Arrays;

/** A node's committed record, and the index of the partitions that name it. */
public final class NodeEntry {
  NodeRecord record;
  long markPosition;
  long lastChange;
  long lastAppointment;

  int primaries;
  int ledPartitions;
  int heldPartitions;
  int lesserRoles;
  long changes;
  private int[] partitions = {};
  private int count;

  NodeEntry(NodeRecord record) {
    this.record = record;
  }

  public NodeRecord record() {
    return record;
  }

  /** The highest position that its registered boot is known to have synced. */
  public long markPosition() {
    return markPosition;
  }

  /** The version of the last change that it must hear of. */
  public long lastChange() {
    return lastChange;
  }

  /** The latest term in which it was made a primary. */
  public long lastAppointment() {
    return lastAppointment;
  }

  /** How many configurations this manager has seen change for it. */
  public long changes() {
    return changes;
  }

  /** A stream counts as one. */
  public int primaries() {
    return primaries;
  }

  /** A stream counts as its partitions. */
  public int ledPartitions() {
    return ledPartitions;
  }

  /** The same as {@link #partitionCount}, but a stream counts as its partitions. */
  public int heldPartitions() {
    return heldPartitions;
  }

  /** Whether it is a member with the whole state wherever it is named. */
  public boolean isCompleteEverywhere() {
    return lesserRoles == 0;
  }

  public int partitionCount() {
    return count;
  }

  /** The numbers of the configurations that name it in any role, ascending. */
  public int[] partitions() {
    return Arrays.copyOf(partitions, count);
  }

  void add(int partition) {
    int at = -Arrays.binarySearch(partitions, 0, count, partition) - 1;
    if (at >= 0) {
      if (count == partitions.length) {
        partitions = Arrays.copyOf(partitions, count + count / 4 + 8);
      }
      System.arraycopy(partitions, at, partitions, at + 1, count++ - at);
      partitions[at] = partition;
    }
  }

  void remove(int partition) {
    int at = Arrays.binarySearch(partitions, 0, count, partition);
    if (at >= 0) {
      System.arraycopy(partitions, at + 1, partitions, at, --count - at);
    }
  }
}
