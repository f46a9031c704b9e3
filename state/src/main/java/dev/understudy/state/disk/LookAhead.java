package dev.understudy.state.disk;

import dev.understudy.service.Service;
import dev.understudy.state.DiskStore;
import org.jspecify.annotations.Nullable;

/**
 * Fetches what the next calls will probably read, all at once. The worker runs one call at a time,
 * so it would otherwise wait for the disk on each miss in turn.
 *
 * <p>A call's group is guessed from its key, and its rows from what the last call of that method
 * read. A wrong guess only wastes time. It belongs to the worker.
 */
final class LookAhead {
  /** How far it looks. */
  static final int CALLS = 64;

  private static final int MOST_ROWS = 100;

  private final Service service;
  private final DiskStore store;

  /** By a command's first byte, which is part of its method's number. */
  private final @Nullable Habit[] habits = new Habit[256];

  private Habit running = new Habit();

  /** What the calls of one method ask of the store. */
  private static final class Habit {
    byte @Nullable [] firstKey;
    int scannedRows;
    boolean descending;
  }

  LookAhead(Service service, DiskStore store) {
    this.service = service;
    this.store = store;
  }

  boolean isWorthwhile() {
    return store.isCold();
  }

  /** Starts fetching for a command that will run soon. */
  void fetch(StoredPartition partition, byte[] bytes, int offset, int length, boolean read) {
    byte[] name = service.likelyGroup(bytes, offset, length);
    CachedRows rows = partition.rows();
    if (name.length == 0 || !rows.isStored()) {
      return;
    }
    Habit habit = habitOf(bytes[offset]);
    byte[] group = Keys.group(partition.area, name);
    if (habit.firstKey != null && !rows.isOnHeap(name, habit.firstKey)) {
      store.readAhead(Keys.row(group, habit.firstKey));
    }
    if (read && habit.scannedRows > 0) {
      store.readAhead(group, Keys.afterGroup(group), habit.descending, habit.scannedRows);
    }
  }

  /** The reads that follow are this command's. */
  void onCall(byte firstByte) {
    running = habitOf(firstByte);
  }

  void onFirstRead(byte[] key) {
    running.firstKey = key.clone();
  }

  void onScan(boolean descending, int rows) {
    running.descending = descending;
    running.scannedRows = Math.min(rows, MOST_ROWS);
  }

  private Habit habitOf(byte firstByte) {
    int slot = firstByte & 0xFF;
    Habit habit = habits[slot];
    if (habit == null) {
      habit = new Habit();
      habits[slot] = habit;
    }
    return habit;
  }
}
