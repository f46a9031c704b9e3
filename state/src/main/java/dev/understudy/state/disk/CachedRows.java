package dev.understudy.state.disk;

import dev.understudy.api.Rows;
import dev.understudy.state.DiskStore;
import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.rows.Groups;
import dev.understudy.state.rows.RowCursor;
import dev.understudy.state.rows.RowSource;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One partition's rows: those changed lately in memory, over the rest in the disk store. A row that
 * changes again before it is written back costs the store nothing.
 *
 * <p>In memory, a deleted row has an empty value, and any other has one extra byte at its end.
 */
final class CachedRows implements Groups {
  private static final byte[] DELETED = {};

  private final DiskStore store;
  private final int partition;
  private final long tableSeed;
  private GroupTable changes;

  /** Until then, the store may hold rows of an earlier life of the partition. */
  private boolean stored;

  CachedRows(DiskStore store, int partition, long tableSeed, boolean stored) {
    this.store = store;
    this.partition = partition;
    this.tableSeed = tableSeed;
    this.stored = stored;
    changes = new GroupTable(tableSeed);
  }

  long memoryBytes() {
    return changes.memoryBytes();
  }

  /** Adds the changes to a batch, in key order, which the store takes much faster. */
  void addChangesTo(DiskStore.Batch batch) {
    RowSource source = changes.freeze();
    changes.thaw();
    source.giveTo(
        new RowSource.Taker() {
          private byte[] group = {};

          @Override
          public void group(byte[] name) {
            group = Keys.group(partition, name);
          }

          @Override
          public void row(
              byte[] key, int keyStart, int keyLength, byte[] value, int start, int length) {
            byte[] row = Keys.row(group, key, keyStart, keyLength);
            if (length == 0) {
              batch.delete(row);
            } else {
              batch.put(row, Arrays.copyOfRange(value, start, start + length - 1));
            }
          }

          @Override
          public boolean isFull() {
            return false;
          }
        });
  }

  void onWrittenBack() {
    changes = new GroupTable(tableSeed);
    stored = true;
  }

  @Override
  public Rows rows(byte[] name) {
    return new Group(name);
  }

  private static byte @Nullable [] unwrap(byte[] change) {
    return change.length == 0 ? null : Arrays.copyOf(change, change.length - 1);
  }

  private final class Group implements Rows {
    private final byte[] name;
    private GroupTable table;
    private GroupTable.Group changed;

    Group(byte[] name) {
      this.name = name;
      table = changes;
      changed = table.rows(name);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      byte[] change = changed().get(key);
      if (change != null) {
        return unwrap(change);
      }
      return stored ? store.get(Keys.row(Keys.group(partition, name), key)) : null;
    }

    @Override
    public void put(byte[] key, byte[] value) {
      changed().put(key, Arrays.copyOf(value, value.length + 1));
    }

    @Override
    public void delete(byte[] key) {
      if (stored) {
        changed().put(key, DELETED);
      } else {
        changed().delete(key);
      }
    }

    @Override
    public void ascend(byte[] from, byte[] to, Visitor visitor) {
      visit(from, to, false, visitor);
    }

    @Override
    public void descend(byte[] from, byte[] to, Visitor visitor) {
      visit(from, to, true, visitor);
    }

    private void visit(byte[] from, byte[] to, boolean descending, Visitor visitor) {
      if (Arrays.compareUnsigned(from, to) > 0) {
        return;
      }
      Merge merge = new Merge(changed().cursor(descending ? to : from, descending), visitor);
      if (stored) {
        byte[] group = Keys.group(partition, name);
        store.scan(
            Keys.row(group, from),
            Keys.row(group, to),
            descending,
            (row, value) -> merge.stored(Arrays.copyOfRange(row, group.length, row.length), value));
      }
      merge.changesThrough(descending ? from : to);
    }

    /** A handle that a service keeps too long behaves as it does in the memory store. */
    private GroupTable.Group changed() {
      if (table != changes) {
        table = changes;
        changed = table.rows(name);
      }
      return changed;
    }
  }

  /** Shows a visitor the stored rows with the changes in their places. */
  private static final class Merge {
    private final RowCursor changes;
    private final Rows.Visitor visitor;
    private boolean wanted = true;

    Merge(RowCursor changes, Rows.Visitor visitor) {
      this.changes = changes;
      this.visitor = visitor;
    }

    boolean stored(byte[] key, byte[] value) {
      boolean replaced = changesThrough(key);
      if (wanted && !replaced) {
        wanted = visitor.visit(key, value);
      }
      return wanted;
    }

    /** Visits the changes up to a key, and returns whether that key had one. */
    boolean changesThrough(byte[] key) {
      int order = -1;
      while (wanted && order < 0 && changes.hasRow() && (order = changes.compareTo(key)) <= 0) {
        byte[] value = unwrap(changes.value());
        if (value != null) {
          wanted = visitor.visit(changes.key(), value);
        }
        changes.advance();
      }
      return order == 0;
    }
  }
}
