package dev.understudy.state.disk;

import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.rows.Slot;

/**
 * Small rows of one partition that were read from the disk store lately, as the store has them.
 * Services read a group's summary row on every call, and the store's own cache would spend a whole
 * block on each.
 */
final class HotRows {
  private static final int MAX_ROW_BYTES = 128;
  private static final long EMPTY_BYTES = new GroupTable(0).memoryBytes();

  private final long tableSeed;
  private GroupTable rows;

  HotRows(long tableSeed) {
    this.tableSeed = tableSeed;
    rows = new GroupTable(tableSeed);
  }

  long memoryBytes() {
    return rows.memoryBytes();
  }

  /** A backup reads nothing. */
  boolean isEmpty() {
    return rows.memoryBytes() == EMPTY_BYTES;
  }

  GroupTable.Group group(byte[] name) {
    return rows.rows(name);
  }

  /** Notes a row's value or absence, as a {@link Slot}. */
  static void keep(GroupTable.Group group, byte[] key, byte[] slot) {
    if (key.length + slot.length <= MAX_ROW_BYTES) {
      group.put(key, slot);
    } else {
      group.delete(key);
    }
  }

  void clear() {
    rows = new GroupTable(tableSeed);
  }
}
