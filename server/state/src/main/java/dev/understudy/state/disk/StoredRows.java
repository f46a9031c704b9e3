package dev.understudy.state.disk;

import dev.understudy.state.DiskStore;
import dev.understudy.state.cache.Group;
import dev.understudy.state.cache.Stretch;
import dev.understudy.state.rows.Layer;
import dev.understudy.state.rows.Words;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One partition's rows in the disk store, without the ranges that have been deleted since the last
 * write-back. Whichever thread has the partition may read them.
 */
final class StoredRows {
  /** The rows that a read takes may have this size on average. */
  private static final int ROW_BYTES = 512;

  /** A descent starts at the group's end, unless it finds more rows than this above its range. */
  private static final int MOST_ROWS_ABOVE = 8;

  private static final int RANGE_BYTES = 128;

  private final DiskStore store;
  private final int area;
  private @Nullable Layer deleted;
  private long deletedBytes;

  /** Until the first write-back, the store may hold rows of an earlier life of the partition. */
  private boolean exists;

  StoredRows(DiskStore store, int area, boolean exists) {
    this.store = store;
    this.area = area;
    this.exists = exists;
  }

  boolean exists() {
    return exists;
  }

  byte[] prefixOf(byte[] name) {
    return Keys.group(area, name);
  }

  void deleteRange(byte[] name, byte[] from, byte[] end) {
    if (exists) {
      deleted = deleted == null ? new Layer(0) : deleted;
      deleted.addRange(name, from, end);
      deletedBytes += RANGE_BYTES + name.length + from.length + end.length;
    }
  }

  long deletedBytes() {
    return deletedBytes;
  }

  void addDeletionsTo(DiskStore.Batch batch) {
    if (deleted != null) {
      deleted.giveRangesTo(
          (name, from, end) -> {
            byte[] group = prefixOf(name);
            batch.deleteRange(Keys.row(group, from), Keys.row(group, end));
          });
    }
  }

  void onWrittenBack() {
    deleted = null;
    deletedBytes = 0;
    exists = true;
  }

  Stretch get(Group group, byte[] key) {
    byte[] value =
        !exists || rangeOver(group, key) != null
            ? null
            : store.get(Keys.row(prefixOf(group.name()), key));
    return new Stretch(
        group,
        key,
        DiskStore.after(key),
        value == null ? List.of() : List.of(key),
        value == null ? List.of() : List.of(value));
  }

  /**
   * Reads about so many rows from the start of a scan over {@code from <= key < end}. It also reads
   * beyond the end where that is cheap, since groups mostly grow there: a cache that knows where
   * the stored rows stop needs no further read for the rows that are added.
   */
  Stretch scan(Group group, byte[] from, byte[] end, boolean descending, int rows) {
    Reading toGroupEnd = new Reading(group, from, null, descending, rows);
    toGroupEnd.wantedEnd = descending ? end : null;
    Stretch stretch = toGroupEnd.run();
    return stretch.covers(group.name(), descending ? end : from, descending)
        ? stretch
        : new Reading(group, from, end, true, rows).run();
  }

  /** The highest row from a key on, and the knowledge that none follows it. */
  Stretch last(Group group, byte[] from) {
    return new Reading(group, from, null, true, 1).run();
  }

  private Map.@Nullable Entry<byte[], byte[]> rangeOver(Group group, byte[] key) {
    return deleted == null ? null : deleted.rangeOver(group.name(), key);
  }

  private final class Reading {
    private final Group group;
    private final byte[] prefix;
    private final byte[] from;
    private final byte @Nullable [] end;
    private final boolean descending;
    private final List<byte[]> keys = new ArrayList<>();
    private final List<byte[]> values = new ArrayList<>();
    private int rowsLeft;
    private long bytesLeft;
    private int rowsAbove;
    private boolean isCutShort;

    /** The deleted range that the last pass has run into. */
    private Map.@Nullable Entry<byte[], byte[]> skipped;

    byte @Nullable [] wantedEnd;

    Reading(Group group, byte[] from, byte @Nullable [] end, boolean descending, int rows) {
      this.group = group;
      this.from = from;
      this.end = end;
      this.descending = descending;
      prefix = prefixOf(group.name());
      rowsLeft = rows;
      bytesLeft = (long) rows * ROW_BYTES;
    }

    Stretch run() {
      byte[] low = Keys.row(prefix, from);
      byte[] high = end == null ? Keys.afterGroup(prefix) : Keys.row(prefix, end);
      while (exists && Words.compare(low, high) < 0) {
        skipped = null;
        store.scan(low, high, descending, this::take);
        if (skipped == null) {
          break;
        } else if (descending) {
          high = Keys.row(prefix, skipped.getKey());
        } else {
          low = Keys.row(prefix, skipped.getValue());
        }
      }
      if (descending) {
        Collections.reverse(keys);
        Collections.reverse(values);
        return new Stretch(group, isCutShort ? keys.get(0) : from, end, keys, values);
      }
      byte[] reached = isCutShort ? DiskStore.after(keys.get(keys.size() - 1)) : end;
      return new Stretch(group, from, reached, keys, values);
    }

    private boolean take(byte[] row, byte[] value) {
      byte[] key = Arrays.copyOfRange(row, prefix.length, row.length);
      skipped = rangeOver(group, key);
      if (skipped != null) {
        return false;
      }
      keys.add(key);
      values.add(value);
      bytesLeft -= key.length + value.length;
      boolean isAbove = wantedEnd != null && Words.compare(key, wantedEnd) >= 0;
      isCutShort = bytesLeft <= 0 || (isAbove ? ++rowsAbove > MOST_ROWS_ABOVE : --rowsLeft == 0);
      return !isCutShort;
    }
  }
}
