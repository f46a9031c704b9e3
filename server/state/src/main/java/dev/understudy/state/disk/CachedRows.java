package dev.understudy.state.disk;

import dev.understudy.api.Rows;
import dev.understudy.api.Text;
import dev.understudy.state.DiskStore;
import dev.understudy.state.rows.GroupTable;
import dev.understudy.state.rows.Groups;
import dev.understudy.state.rows.Layer;
import dev.understudy.state.rows.LayeredRows;
import dev.understudy.state.rows.RowSource;
import dev.understudy.state.rows.Slabs;
import dev.understudy.state.rows.Slot;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One partition's rows: those changed lately in memory, over the rest in the disk store. A row that
 * changes again before it is written back costs the store nothing.
 *
 * <p>The tables in memory hold each value as a {@link Slot}.
 */
final class CachedRows implements Groups {
  private static final byte[] NO_KEY = {};
  private static final byte[] ASKED_KEY = {0};

  /** Finding a group's highest key costs about as much as storing this many deletes. */
  private static final int DELETES_WORTH_A_SCAN = 8;

  final HotRows hot;

  Windows windows;

  /** A read that failed, which the service may have caught. */
  DiskStore.@Nullable Failure failure;

  private final DiskStore store;
  private final LookAhead lookAhead;
  private final Slabs slabs;
  private final int area;
  private final long tableSeed;
  private Layer changes;

  /** For some groups, the highest key that the store has, or how often it was wanted. */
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
    changes = new Layer(tableSeed);
    changes.slots.use(slabs);
    highestStored = new GroupTable(tableSeed);
    hot = new HotRows(tableSeed);
    windows = new Windows(tableSeed);
  }

  void clearWindows() {
    windows = new Windows(tableSeed);
  }

  long memoryBytes() {
    return changes.memoryBytes() + highestStored.memoryBytes();
  }

  boolean isStored() {
    return stored;
  }

  /** Whether a read of that row would not go to the store. */
  boolean isOnHeap(byte[] name, byte[] key) {
    return changes.slots.rows(name).contains(key) || hot.group(name).contains(key);
  }

  /** Adds the changes to a batch, in key order, which the store takes much faster. */
  void addChangesTo(DiskStore.Batch batch) {
    changes.giveRangesTo(
        (name, from, end) -> {
          byte[] group = Keys.group(area, name);
          batch.deleteRange(Keys.row(group, from), Keys.row(group, end));
        });
    RowSource source = changes.slots.freeze();
    try {
      source.giveTo(new Writer(batch));
    } finally {
      changes.slots.thaw();
    }
  }

  void onWrittenBack() {
    dropChanges();
    stored = true;
  }

  /** Gives their room back to the slabs. */
  void dropChanges() {
    changes.slots.clear();
    changes = new Layer(tableSeed);
    changes.slots.use(slabs);
    highestStored = new GroupTable(tableSeed);
  }

  private byte @Nullable [] storedValue(byte[] key) {
    try {
      return store.get(key);
    } catch (DiskStore.Failure e) {
      failure = e;
      throw e;
    }
  }

  private void scanStored(byte[] from, byte[] to, boolean descending, Rows.Visitor visitor) {
    try {
      store.scan(from, to, descending, visitor);
    } catch (DiskStore.Failure e) {
      failure = e;
      throw e;
    }
  }

  private final class Writer implements RowSource.Taker {
    private final DiskStore.Batch batch;
    private GroupTable.Group hotGroup = hot.group(NO_KEY);

    /** Starts with the group's part of a key, and has room for a row's. */
    private byte[] stored = NO_KEY;

    private int groupLength;

    Writer(DiskStore.Batch batch) {
      this.batch = batch;
    }

    @Override
    public void group(byte[] name) {
      stored = Keys.group(area, name);
      groupLength = stored.length;
      hotGroup = hot.group(name);
    }

    @Override
    public void row(byte[] keys, int keyStart, int keyLength, byte[] slots, int start, int length) {
      int storedLength = groupLength + keyLength;
      if (storedLength > stored.length) {
        stored = Arrays.copyOf(stored, storedLength);
      }
      System.arraycopy(keys, keyStart, stored, groupLength, keyLength);
      if (length == 0) {
        batch.delete(stored, storedLength);
      } else {
        batch.put(stored, storedLength, slots, start, length - 1);
      }
      if (!hot.isEmpty()) {
        keepHot(Arrays.copyOfRange(keys, keyStart, keyStart + keyLength), slots, start, length);
      }
    }

    /** If the batch fails, the caller clears the hot rows. */
    private void keepHot(byte[] key, byte[] slots, int start, int length) {
      if (hotGroup.contains(key)) {
        HotRows.keep(hotGroup, key, Arrays.copyOfRange(slots, start, start + length));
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

  private final class Group extends LayeredRows implements WindowScan.Source {
    private int gets;

    Group(byte[] name) {
      super(name, changes);
    }

    @Override
    protected Layer layer() {
      return changes;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      gets++;
      return super.get(key);
    }

    @Override
    protected byte @Nullable [] getBelow(byte[] key) {
      GroupTable.Group hotGroup = hot.group(name);
      byte[] kept = hotGroup.get(key);
      if (kept != null) {
        return Slot.value(kept);
      }
      Windows.Group scanned = windows.find(name);
      if (scanned != null && scanned.around(key) != null) {
        return scanned.rows.get(key);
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
      put(key, Text.view(value, 0, value.length));
    }

    @Override
    public void put(byte[] key, Text value) {
      super.put(key, value);
      Windows.Group scanned = windows.find(name);
      if (scanned != null) {
        scanned.onPut(key, value);
      }
    }

    @Override
    public void delete(byte[] key) {
      Windows.Group scanned = windows.find(name);
      if (scanned != null) {
        scanned.rows.delete(key);
      }
      if (!stored || (slots().contains(key) && isAboveStored(key))) {
        slots().delete(key);
      } else {
        super.delete(key);
      }
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
      hot.group(name).deleteRange(from, to);
      Windows.Group scanned = windows.find(name);
      if (scanned != null) {
        scanned.rows.deleteRange(from, to);
      }
      super.deleteRange(from, to);
    }

    @Override
    protected void scan(byte[] from, byte[] end, boolean descending, Visitor visitor) {
      Windows used = windows;
      if (used.scanning || !stored) {
        scanRange(from, end, descending, visitor);
        return;
      }
      used.scanning = true;
      try {
        byte[] low = from.clone();
        new WindowScan(used.forScan(name), this, descending, visitor)
            .run(descending ? end : low, descending ? low : end);
      } finally {
        used.scanning = false;
      }
    }

    @Override
    public void scanRange(byte[] from, byte[] end, boolean descending, Visitor visitor) {
      super.scan(from, end, descending, visitor);
    }

    /** A busy queue's rows come and go between write-backs, and the store need never see them. */
    private boolean isAboveStored(byte[] key) {
      Rows known = highestStored.rows(name);
      byte[] slot = known.get(NO_KEY);
      if (slot == null) {
        byte[] asked = Objects.requireNonNullElse(known.get(ASKED_KEY), new byte[1]);
        if (asked[0]++ < DELETES_WORTH_A_SCAN) {
          known.put(ASKED_KEY, asked);
          return false;
        }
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
    protected void scanBelow(byte[] from, byte[] end, boolean descending, Visitor visitor) {
      if (!stored) {
        return;
      }
      byte[] group = Keys.group(area, name);
      int[] rows = {0};
      scanStored(
          Keys.row(group, from),
          Keys.row(group, end),
          descending,
          (row, value) -> {
            rows[0]++;
            return visitor.visit(Arrays.copyOfRange(row, group.length, row.length), value);
          });
      lookAhead.onScan(descending, rows[0]);
    }
  }
}
