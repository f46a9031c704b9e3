package dev.understudy.state.calls;

import dev.understudy.api.Rows;
import dev.understudy.api.Text;
import dev.understudy.protocol.Entry;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.rows.Groups;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes a write's changes before it has committed, and keeps what they replaced. Its rows are then
 * visited once, while they are in the processor's cache, and later calls need not look for them
 * among the pending writes.
 */
final class Undo implements Changes.Target {
  /** A write that replaces more waits for its commit instead. */
  private static final int MOST_BYTES = 16 << 10;

  private static final int ROW_BYTES = 32;

  private final Groups groups;
  private @Nullable Rows group;
  private @Nullable Replaced newest;
  private int bytes;

  @SuppressWarnings("ArrayRecordComponent")
  private record Replaced(
      Rows group, byte[] key, byte @Nullable [] value, @Nullable Replaced earlier) {}

  private Undo(Groups groups) {
    this.groups = groups;
  }

  /** Returns null, with the rows as they were, if the write replaces too much. */
  static @Nullable Undo tryMake(Entry entry, Groups groups) {
    if (Objects.requireNonNull(entry.effect()).length() > MOST_BYTES) {
      return null;
    }
    Undo undo = new Undo(groups);
    Changes.play(entry, undo);
    if (undo.bytes > MOST_BYTES) {
      undo.takeBack();
      return null;
    }
    return undo;
  }

  int bytes() {
    return bytes;
  }

  /** Later writes must have been taken back first. It may be repeated after they are made anew. */
  void takeBack() {
    for (Replaced row = newest; row != null; row = row.earlier) {
      if (row.value == null) {
        row.group.delete(row.key);
      } else {
        row.group.put(row.key, row.value);
      }
    }
  }

  @Override
  public void group(byte[] name) {
    group = groups.rows(name);
  }

  @Override
  public void put(byte[] key, Text value) {
    if (tryKeep(key)) {
      Objects.requireNonNull(group).put(key, value);
    }
  }

  @Override
  public void delete(byte[] key) {
    if (tryKeep(key)) {
      Objects.requireNonNull(group).delete(key);
    }
  }

  /** Short ranges are logged row by row, so this one is long. */
  @Override
  public void deleteRange(byte[] from, byte[] to) {
    bytes = MOST_BYTES + 1;
  }

  private boolean tryKeep(byte[] key) {
    if (bytes > MOST_BYTES) {
      return false;
    }
    Rows rows = Objects.requireNonNull(group);
    byte[] value = rows.get(key);
    newest = new Replaced(rows, key, value, newest);
    bytes += ROW_BYTES + key.length + (value == null ? 0 : value.length);
    return true;
  }
}
