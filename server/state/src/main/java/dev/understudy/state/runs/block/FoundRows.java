package dev.understudy.state.runs.block;

import dev.understudy.protocol.wire.Encoder;

/** The rows that a scan of the layers has met, as far as the {@link RowCache} could keep them. */
public final class FoundRows {
  private final Encoder items = new Encoder(0);
  private int count;
  private boolean isOverlong;

  public void clear() {
    items.clear();
    count = 0;
    isOverlong = false;
  }

  /** Whether a row that nobody asked for would leave room for others. */
  public boolean hasRoomFor(Item row) {
    return neededBytes() + (row.end - row.start) <= RowCache.MOST_BYTES / 2;
  }

  public void add(Item row) {
    isOverlong |= neededBytes() + (row.end - row.start) > RowCache.MOST_BYTES;
    if (!isOverlong) {
      items.putRaw(row.bytes, row.start, row.end - row.start);
      count++;
    }
  }

  boolean isOverlong() {
    return isOverlong;
  }

  /** No less than they take as {@link KnownRows}. */
  public int neededBytes() {
    return items.length() + count * KnownRows.SLOT_BYTES;
  }

  /** Reads the row that starts at 0, or where another ends. Returns false after the last. */
  boolean read(int at, Item into) {
    if (at < items.length()) {
      into.read(items.array(), at);
    }
    return at < items.length();
  }
}
