package dev.understudy.state.disk;

import java.util.Arrays;

/** A range of one group, {@code from <= key < end}, all of whose rows are in {@link Windows}. */
final class Window {
  /** Opening an iterator costs as much as reading a hundred rows from it. */
  private static final int FIRST_ROWS_AHEAD = 16;

  private static final int MOST_ROWS_AHEAD = 64;

  /** So that a few deletes do not send the next scan to the store. */
  private static final int SPARE_ROWS = 4;

  /** The direction of the scan that made it. Trimming keeps the side where such scans begin. */
  final boolean descending;

  byte[] from;
  byte[] end;

  /** The most rows that one scan has taken from here. */
  int wantedRows;

  /** How many more rows than it wanted the last scan fetched that ran off this window. */
  int rowsAhead;

  /** What has been put since the last trim. */
  int addedBytes;

  Window(boolean descending, byte[] from, byte[] end) {
    this.descending = descending;
    this.from = from;
    this.end = end;
  }

  boolean contains(byte[] key) {
    return Arrays.compareUnsigned(from, key) <= 0 && Arrays.compareUnsigned(key, end) < 0;
  }

  /** The bound at which a scan in that direction comes in. */
  byte[] entrance(boolean down) {
    return down ? end : from;
  }

  byte[] exit(boolean down) {
    return down ? from : end;
  }

  void setExit(byte[] bound) {
    if (descending) {
      from = bound;
    } else {
      end = bound;
    }
  }

  /** Scans that keep running off a window, as a queue's do, fetch ever more. */
  int nextRowsAhead() {
    return Math.min(MOST_ROWS_AHEAD, 3 * rowsAhead + FIRST_ROWS_AHEAD);
  }

  int keptRows() {
    return wantedRows + rowsAhead + SPARE_ROWS;
  }
}
