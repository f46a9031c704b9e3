package dev.understudy.state.disk;

import static dev.understudy.state.disk.Windows.isBefore;

import dev.understudy.api.Rows;
import dev.understudy.state.rows.RowCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One scan of a group: through its windows where it has them, and making one where it has not. */
final class WindowScan {
  /** Above the keys that services append. */
  private static final byte[] TOP = new byte[32];

  static {
    Arrays.fill(TOP, (byte) -1);
  }

  private final Windows.Group group;
  private final Source source;
  private final boolean descending;
  private final Rows.Visitor visitor;
  private boolean wanted = true;
  private int visited;

  /** The group's rows, the slow way. */
  interface Source {
    /** Visits the rows with {@code from <= key < end}. */
    void scanRange(byte[] from, byte[] end, boolean descending, Rows.Visitor visitor);
  }

  WindowScan(Windows.Group group, Source source, boolean descending, Rows.Visitor visitor) {
    this.group = group;
    this.source = source;
    this.descending = descending;
    this.visitor = visitor;
  }

  /** Goes from one bound to another. */
  void run(byte[] start, byte[] stop) {
    for (byte[] at = start; wanted && isBefore(at, stop, descending); ) {
      Window window = group.next(at, descending);
      boolean inside = window != null && !isBefore(at, window.entrance(descending), descending);
      byte[] edge =
          window == null ? stop : inside ? window.exit(descending) : window.entrance(descending);
      byte[] until = isBefore(edge, stop, descending) ? edge : stop;
      if (window != null && inside) {
        visit(window, at, until);
      } else {
        // Rows have come above the window, so more probably will.
        boolean growing =
            descending && visited == 0 && window != null && window.descending && until == edge;
        fetch(at, until, growing);
      }
      at = until;
    }
  }

  private void visit(Window window, byte[] start, byte[] stop) {
    group.onUsed(window);
    RowCursor cursor = group.rows.cursorFromBound(start, descending);
    for (; wanted && cursor.hasRowBefore(stop); cursor.advance()) {
      visited++;
      wanted = visitor.visit(cursor.key(), cursor.value());
    }
    if (window.descending == descending) {
      window.wantedRows = Math.max(window.wantedRows, visited);
    }
  }

  /** The windows change only once the visitor has returned, since it may throw. */
  private void fetch(byte[] start, byte[] stop, boolean growing) {
    Window left = group.endingAt(start, descending);
    Fetch fetch = new Fetch(left == null ? 0 : left.nextRowsAhead(), stop);
    boolean kept = visited < Windows.MAX_ROWS;
    source.scanRange(descending ? stop : start, descending ? start : stop, descending, fetch);
    if (!kept || Arrays.equals(start, fetch.reached)) {
      return;
    }
    Window made =
        descending
            ? new Window(true, fetch.reached, growing ? firstAbove(start) : start)
            : new Window(false, start, fetch.reached);
    made.wantedRows = Math.min(visited, Windows.MAX_ROWS);
    made.rowsAhead = fetch.rowsAhead;
    int rows = fetch.found.size() / 2;
    if (rows > 0) {
      group.rows.reserve(rows, fetch.bytes);
    }
    for (int row = 0; row < rows; row++) {
      int at = 2 * (descending ? rows - 1 - row : row);
      group.rows.put(fetch.found.get(at), fetch.found.get(at + 1));
    }
    group.add(made);
  }

  /** How far the group is empty and outside all windows, upwards from a bound. */
  private byte[] firstAbove(byte[] bound) {
    Window above = group.next(bound, false);
    byte[][] first = {above == null ? TOP : above.from};
    if (!isBefore(bound, first[0], false)) {
      return bound;
    }
    source.scanRange(
        bound,
        first[0],
        false,
        (key, value) -> {
          first[0] = key;
          return false;
        });
    return first[0];
  }

  /** Shows the visitor the rows of a gap, and keeps the first of them. */
  private final class Fetch implements Rows.Visitor {
    final int rowsAhead;

    /** Keys and values in turn. */
    final List<byte[]> found = new ArrayList<>();

    /** The bound up to which all rows were kept. */
    byte[] reached;

    int bytes;
    private int unwanted;
    private boolean full;

    Fetch(int rowsAhead, byte[] stop) {
      this.rowsAhead = rowsAhead;
      reached = stop;
    }

    @Override
    public boolean visit(byte[] key, byte[] value) {
      int rowBytes = key.length + value.length;
      if (!full) {
        // The window ends at the next row and not at the last, so that scans from between find it.
        full =
            (!wanted && unwanted++ == rowsAhead)
                || rowBytes > Windows.MAX_ROW_BYTES
                || bytes + rowBytes > Windows.MAX_BYTES
                || found.size() == 2 * Windows.MAX_ROWS;
        if (full) {
          reached = Windows.boundBefore(key.clone(), descending);
        } else {
          bytes += rowBytes;
          found.add(wanted ? key.clone() : key);
          found.add(wanted ? value.clone() : value);
        }
      }
      if (wanted) {
        visited++;
        wanted = visitor.visit(key, value);
      }
      return wanted || !full;
    }
  }
}
