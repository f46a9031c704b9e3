package dev.understudy.state.disk;

import dev.understudy.api.Text;
import dev.understudy.state.DiskStore;
import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.rows.RowCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of one partition's groups that were scanned lately, with their rows as they are now.
 * Opening an iterator costs the store as much as ten gets, and it then steps over every deleted
 * row. A scan of a window costs neither, however many rows have left it.
 *
 * <p>Only a primary scans, so a backup has none to keep up.
 */
final class Windows {
  /** A row that is longer ends a window. */
  static final int MAX_ROW_BYTES = 4 << 10;

  static final int MAX_ROWS = 128;
  static final int MAX_BYTES = 32 << 10;

  private static final int WINDOWS_A_GROUP = 4;
  private static final int GROUP_BYTES = 400;
  private static final int TRIMMED_EVERY_BYTES = 2 << 10;

  /** What a change counts as, beyond its value, towards the next trim. */
  private static final int ROW_BYTES = 32;

  private final GroupTable rows;

  /** In the order in which {@link #shrink} will come to them. */
  private final LinkedHashMap<ByteBuffer, Group> groups = new LinkedHashMap<>();

  /** A scan inside another's visitor must leave the windows alone. */
  boolean scanning;

  Windows(long tableSeed) {
    rows = new GroupTable(tableSeed);
  }

  long memoryBytes() {
    return groups.isEmpty() ? 0 : rows.memoryBytes() + (long) GROUP_BYTES * groups.size();
  }

  /** Null if the group has no window. */
  @Nullable Group find(byte[] name) {
    return groups.isEmpty() ? null : groups.get(ByteBuffer.wrap(name));
  }

  Group forScan(byte[] name) {
    Group group = find(name);
    if (group == null) {
      group = new Group(rows.rows(name));
      groups.put(ByteBuffer.wrap(name), group);
    } else {
      group.rescanned = true;
    }
    return group;
  }

  /** Forgets a share of the groups, but spares once each that was scanned again. */
  void shrink() {
    for (int left = (groups.size() + 7) / 8; left > 0; ) {
      ByteBuffer name = groups.keySet().iterator().next();
      Group group = Objects.requireNonNull(groups.remove(name));
      if (group.rescanned) {
        group.rescanned = false;
        groups.put(name, group);
      } else {
        group.windows.forEach(window -> group.forget(window.from, window.end));
        left--;
      }
    }
  }

  /** One group's windows, which do not overlap. */
  static final class Group {
    final GroupTable.Group rows;

    /** Least recently used first. */
    private final List<Window> windows = new ArrayList<>(2);

    private boolean rescanned;

    private Group(GroupTable.Group rows) {
      this.rows = rows;
    }

    @Nullable Window around(byte[] key) {
      for (Window window : windows) {
        if (window.contains(key)) {
          return window;
        }
      }
      return null;
    }

    /** The window that a scan is in or comes to next, if it goes on from a bound. */
    @Nullable Window next(byte[] bound, boolean descending) {
      Window nearest = null;
      for (Window window : windows) {
        if (isBefore(bound, window.exit(descending), descending)
            && (nearest == null
                || isBefore(window.exit(descending), nearest.exit(descending), descending))) {
          nearest = window;
        }
      }
      return nearest;
    }

    /** The window of that direction that a scan would have left at a bound. */
    @Nullable Window endingAt(byte[] bound, boolean descending) {
      for (Window window : windows) {
        if (window.descending == descending && Arrays.equals(window.exit(descending), bound)) {
          return window;
        }
      }
      return null;
    }

    void onUsed(Window window) {
      // The order matters only when the next window would displace one.
      if (windows.size() == WINDOWS_A_GROUP) {
        windows.remove(window);
        windows.add(window);
      }
    }

    /**
     * Takes a window whose rows have been put, joined to those of its direction that it touches.
     */
    void add(Window added) {
      boolean down = added.descending;
      Window before = endingAt(added.entrance(down), down);
      Window joined = added;
      if (before != null && before.wantedRows < MAX_ROWS) {
        windows.remove(before);
        joined = before;
        joined.setExit(added.exit(down));
        joined.wantedRows = Math.max(before.wantedRows, added.wantedRows);
        joined.rowsAhead = added.rowsAhead;
      }
      Window after = next(joined.exit(down), down);
      if (after != null
          && after.descending == down
          && Arrays.equals(after.entrance(down), joined.exit(down))) {
        windows.remove(after);
        joined.setExit(after.exit(down));
        joined.wantedRows = Math.max(joined.wantedRows, after.wantedRows);
      }
      windows.add(joined);
      if (joined != added || after != null) {
        trim(joined, MAX_ROWS);
      }
      if (windows.size() > WINDOWS_A_GROUP) {
        Window oldest = windows.remove(0);
        forget(oldest.from, oldest.end);
      }
    }

    void onPut(byte[] key, Text value) {
      Window window = around(key);
      if (window == null) {
        return;
      } else if (key.length + value.lengthInBytes() > MAX_ROW_BYTES) {
        cutAt(window, key.clone());
        return;
      }
      rows.put(key, value);
      window.addedBytes += ROW_BYTES + value.lengthInBytes();
      if (window.addedBytes > TRIMMED_EVERY_BYTES) {
        trim(window, Math.min(MAX_ROWS, window.keptRows()));
      }
    }

    private void trim(Window window, int keptRows) {
      window.addedBytes = 0;
      boolean down = window.descending;
      RowCursor cursor = rows.cursorFromBound(window.entrance(down), down);
      int bytes = 0;
      for (int count = 0; cursor.hasRowBefore(window.exit(down)); count++, cursor.advance()) {
        bytes += cursor.rowBytes();
        if (count == keptRows || bytes > MAX_BYTES) {
          cutAt(window, cursor.key());
          return;
        }
      }
    }

    /** Gives up a key, and the part of the window that a scan meets after it. */
    private void cutAt(Window window, byte[] key) {
      byte[] bound = boundBefore(key, window.descending);
      forget(window.descending ? window.from : bound, window.descending ? bound : window.end);
      window.setExit(bound);
      if (Arrays.equals(window.from, window.end)) {
        windows.remove(window);
      }
    }

    private void forget(byte[] from, byte[] end) {
      // The row at the end may be the first of another window.
      byte[] beyond = rows.get(end);
      rows.deleteRange(from, end);
      if (beyond != null) {
        rows.put(end, beyond);
      }
    }
  }

  /** The bound that a scan crosses just before it meets a key. */
  static byte[] boundBefore(byte[] key, boolean descending) {
    return descending ? DiskStore.after(key) : key;
  }

  /** Whether a scan crosses one bound before another. */
  static boolean isBefore(byte[] bound, byte[] other, boolean descending) {
    int order = Arrays.compareUnsigned(bound, other);
    return descending ? order > 0 : order < 0;
  }
}
