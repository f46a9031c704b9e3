package dev.understudy.state.disk;

import dev.understudy.api.Rows;
import dev.understudy.state.DiskStore;
import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.rows.Groups;
import dev.understudy.state.rows.RowCursor;
import dev.understudy.state.rows.RowSource;
import dev.understudy.state.rows.Slabs;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One partition's rows: those changed lately in memory, over the rest in the disk store. A row that
 * changes again before it is written back costs the store nothing.
 *
 * <p>The tables in memory hold each value as a {@link Slot}.
 */
final class CachedRows implements Groups {
  private static final byte[] NO_KEY = {};

  final HotRows hot;

  /** How often the store has been read. It wraps. */
  int storeReads;

  /** A read that failed, which the service may have caught. */
  DiskStore.@Nullable Failure failure;

  private final DiskStore store;
  private final LookAhead lookAhead;
  private final Slabs slabs;
  private final int area;
  private final long tableSeed;
  private GroupTable changes;

  /** For some groups, the highest key that the store has. */
  private GroupTable highestStored;

  /** Until then, the store may hold rows of an earlier life of the partition. */
  private boolean stored;

  CachedRows(DiskEngine engine, int area, boolean stored) {
    store = engine.store;
    lookAhead = engine.lookAhead;
    slabs = engine.slabs;
    tableSeed = engine.tableSeed;
    this.area = area;
    this.stored = stored;
    changes = new GroupTable(tableSeed);
    changes.use(slabs);
    highestStored = new GroupTable(tableSeed);
    hot = new HotRows(tableSeed);
  }

  long memoryBytes() {
    return changes.memoryBytes() + highestStored.memoryBytes();
  }

  boolean isStored() {
    return stored;
  }

  /** Whether a read of that row would not go to the store. */
  boolean isOnHeap(byte[] name, byte[] key) {
    return changes.rows(name).contains(key) || hot.group(name).contains(key);
  }

  /** Adds the changes to a batch, in key order, which the store takes much faster. */
  void addChangesTo(DiskStore.Batch batch) {
    RowSource source = changes.freeze();
    try {
      source.giveTo(new Writer(batch));
    } finally {
      changes.thaw();
    }
  }

  void onWrittenBack() {
    dropChanges();
    stored = true;
  }

  /** Gives their room back to the slabs. */
  void dropChanges() {
    changes.clear();
    changes = new GroupTable(tableSeed);
    changes.use(slabs);
    highestStored = new GroupTable(tableSeed);
  }

  private byte @Nullable [] storedValue(byte[] key) {
    storeReads++;
    try {
      return store.get(key);
    } catch (DiskStore.Failure e) {
      failure = e;
      throw e;
    }
  }

  private void scanStored(byte[] from, byte[] to, boolean descending, Rows.Visitor visitor) {
    storeReads++;
    try {
      store.scan(from, to, descending, visitor);
    } catch (DiskStore.Failure e) {
      failure = e;
      throw e;
    }
  }

  private final class Writer implements RowSource.Taker {
    private final DiskStore.Batch batch;
    private byte[] prefix = NO_KEY;
    private GroupTable.Group hotGroup = hot.group(NO_KEY);

    Writer(DiskStore.Batch batch) {
      this.batch = batch;
    }

    @Override
    public void group(byte[] name) {
      prefix = Keys.group(area, name);
      hotGroup = hot.group(name);
    }

    @Override
    public void row(byte[] keys, int keyStart, int keyLength, byte[] slots, int start, int length) {
      byte[] key = Arrays.copyOfRange(keys, keyStart, keyStart + keyLength);
      byte[] value = Slot.value(slots, start, length);
      if (value == null) {
        batch.delete(Keys.row(prefix, key));
      } else {
        batch.put(Keys.row(prefix, key), value);
      }
      // If the batch fails, the caller clears the hot rows.
      if (hotGroup.contains(key)) {
        HotRows.keep(hotGroup, key, Slot.of(value));
      }
    }

    @Override
    public boolean isFull() {
      return false;
    }
  }

  @Override
  public Rows rows(byte[] name) {
    return new Group(name);
  }

  private final class Group implements Rows {
    private final byte[] name;
    private GroupTable table;
    private GroupTable.Group changed;
    private int gets;

    Group(byte[] name) {
      this.name = name;
      table = changes;
      changed = table.rows(name);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      gets++;
      byte[] change = changed().get(key);
      if (change != null) {
        return Slot.value(change);
      }
      GroupTable.Group hotGroup = hot.group(name);
      byte[] kept = hotGroup.get(key);
      if (kept != null) {
        return Slot.value(kept);
      }
      byte[] value = null;
      if (stored) {
        if (gets == 1) {
          lookAhead.onFirstRead(key);
        }
        value = storedValue(Keys.row(Keys.group(area, name), key));
      }
      HotRows.keep(hotGroup, key, Slot.of(value));
      return value;
    }

    @Override
    public void put(byte[] key, byte[] value) {
      changed().put(key, Slot.of(value));
    }

    @Override
    public void delete(byte[] key) {
      if (!stored || (changed().contains(key) && isAboveStored(key))) {
        changed().delete(key);
      } else {
        changed().put(key, Slot.of(null));
      }
    }

    /** A busy queue's rows come and go between write-backs, and the store need never see them. */
    private boolean isAboveStored(byte[] key) {
      Rows known = highestStored.rows(name);
      byte[] slot = known.get(NO_KEY);
      if (slot == null) {
        byte[] group = Keys.group(area, name);
        byte[][] highest = {Slot.of(null)};
        scanStored(
            group,
            Keys.afterGroup(group),
            true,
            (row, value) -> {
              highest[0] = Slot.of(Arrays.copyOfRange(row, group.length, row.length));
              return false;
            });
        slot = highest[0];
        known.put(NO_KEY, slot);
      }
      return slot.length == 0
          || Arrays.compareUnsigned(key, 0, key.length, slot, 0, slot.length - 1) > 0;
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
        byte[] group = Keys.group(area, name);
        scanStored(
            Keys.row(group, from),
            DiskStore.after(Keys.row(group, to)),
            descending,
            (row, value) -> merge.stored(Arrays.copyOfRange(row, group.length, row.length), value));
        lookAhead.onScan(descending, merge.storedRows);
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
    int storedRows;

    Merge(RowCursor changes, Rows.Visitor visitor) {
      this.changes = changes;
      this.visitor = visitor;
    }

    boolean stored(byte[] key, byte[] value) {
      storedRows++;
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
        byte[] value = Slot.value(changes.value());
        if (value != null) {
          wanted = visitor.visit(changes.key(), value);
        }
        changes.advance();
      }
      return order == 0;
    }
  }
}
