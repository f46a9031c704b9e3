package dev.understudy.state.disk;

import dev.understudy.state.DiskStore;
import dev.understudy.state.calls.Request;
import dev.understudy.state.calls.StoreJob;
import dev.understudy.state.work.WorkQueue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches what the next calls will probably read, all at once. The worker runs one call at a time,
 * so it would otherwise wait for the disk on each miss in turn.
 *
 * <p>A call's group is guessed from its key, and its rows from what the last call of that method
 * read. A wrong guess only wastes time. It belongs to the worker, and a call that runs aside can
 * only spoil a guess.
 */
final class LookAhead {
  /** How far it looks. */
  private static final int CALLS = 64;

  private static final int MOST_ROWS = 100;

  private final DiskStore store;

  /** By a command's first byte, which is part of its method's number. */
  private final @Nullable Habit[] habits = new Habit[256];

  private int fetchedUpTo;
  private Habit running = new Habit();

  /** What the calls of one method ask of the store. */
  private static final class Habit {
    byte @Nullable [] firstKey;
    int scannedRows;
    boolean descending;
  }

  LookAhead(DiskStore store) {
    this.store = store;
  }

  /** Starts fetching for the calls behind one that is about to run. */
  void before(List<WorkQueue.Task> tasks, int next) {
    fetchedUpTo = next == 0 ? 0 : fetchedUpTo;
    if (next % (CALLS / 4) == 0 && store.isCold()) {
      int end = Math.min(tasks.size(), next + CALLS);
      for (fetchedUpTo = Math.max(fetchedUpTo, next + 1); fetchedUpTo < end; fetchedUpTo++) {
        if (tasks.get(fetchedUpTo) instanceof StoreJob job && job.isAtHand()) {
          fetch(job);
        }
      }
    }
  }

  private void fetch(StoreJob job) {
    Request request = job.request();
    if (request == null) {
      return;
    }
    StoredPartition partition = (StoredPartition) job.backing();
    byte[] name = job.likelyGroup();
    CachedRows rows = partition.rows();
    if (name.length == 0 || !rows.isStored()) {
      return;
    }
    Habit habit = habitOf(request.bytes()[request.offset()]);
    byte[] group = Keys.group(partition.area, name);
    if (habit.firstKey != null && !rows.isOnHeap(name, habit.firstKey)) {
      store.readAhead(Keys.row(group, habit.firstKey));
    }
    if (!request.isWrite() && habit.scannedRows > 0 && rows.windows.find(name) == null) {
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
