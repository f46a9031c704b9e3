package dev.understudy.state.runs;

import dev.understudy.api.Rows;
import dev.understudy.state.DiskStore;
import dev.understudy.state.rows.ChangeCursor;
import dev.understudy.state.runs.block.CachedReader;
import dev.understudy.state.runs.block.FoundRows;
import dev.understudy.state.runs.block.GroupKeys;
import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.LayerCursor;
import dev.understudy.state.runs.block.RowCache;
import dev.understudy.state.runs.block.SharedKeys;
import dev.understudy.state.runs.difference.ChangedGroups;
import dev.understudy.state.runs.memtable.FrozenMemtable;
import dev.understudy.state.runs.memtable.Memtable;
import org.jspecify.annotations.Nullable;

/** One group's rows through all layers of its partition. */
final class GroupRows implements Rows, RowCache.Group {
  /** A scan that steps over so many deletions in a row leaves a gap in their place. */
  private static final int DELETIONS_WORTH_A_GAP = 8;

  // How much a short scan leaves in the cache, as far as its blocks have it.
  private static final int AHEAD_ITEMS = 24;
  private static final int AHEAD_BYTES = 3 << 10;

  final Layers layers;
  final int hash;

  final byte[] groupKey;

  /** Its address in the memtable that took its last change. */
  private int group;

  private @Nullable Memtable groupIn;

  GroupRows(Layers layers, byte[] name) {
    this(layers, name, 0, name.length);
  }

  private GroupRows(Layers layers, byte[] bytes, int nameAt, int nameLength) {
    this.layers = layers;
    groupKey = GroupKeys.of(bytes, nameAt, nameLength);
    hash = Memtable.hashOf(groupKey, layers.worker.tableSeed);
  }

  /** Other groups may have the same. */
  long noteName() {
    return (long) layers.partition << Integer.SIZE | Integer.toUnsignedLong(hash);
  }

  @Override
  public long owner() {
    return layers.cacheOwner;
  }

  @Override
  public int hash() {
    return hash;
  }

  @Override
  public byte[] key() {
    return groupKey;
  }

  private RowCache cache() {
    return layers.worker.readers.rows;
  }

  /** From now on the cache hears of the partition's changes. */
  private RowCache cacheForLearning() {
    if (layers.cacheOwner == 0) {
      layers.cacheOwner = cache().newOwner();
    }
    return cache();
  }

  private byte @Nullable [] cached(KeyBound row) {
    return owner() == 0 ? RowCache.UNKNOWN : cache().get(this, row);
  }

  /** Its key in the runs. */
  KeyBound storedKey() {
    return SharedKeys.under(layers.prefix, KeyBound.before(groupKey));
  }

  private GroupRoots roots(CachedReader reader) {
    KeyBound key = storedKey();
    return new GroupRoots(this, key, layers.runs.covering(key), reader);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    layers.worker.readLead.onRead(1);
    KeyBound row = KeyBound.before(key);
    byte[] value = cached(row);
    if (value != RowCache.UNKNOWN) {
      return value;
    }
    Item item = new Item();
    if (isInMemory(row, item)) {
      return valueOf(item);
    } else if (layers.runs.isEmpty()) {
      return null;
    }
    return stored(row, item);
  }

  /** Whether a get of that row would need no run. */
  boolean isAtHand(byte[] key) {
    KeyBound row = KeyBound.before(key);
    return cached(row) != RowCache.UNKNOWN || isInMemory(row, new Item());
  }

  private boolean isInMemory(KeyBound row, Item into) {
    if (isIn(layers.active, row, into)) {
      return true;
    }
    for (FrozenMemtable frozen : layers.frozen) {
      if (isIn(frozen.table(), row, into)) {
        return true;
      }
    }
    return false;
  }

  private boolean isIn(@Nullable Memtable table, KeyBound row, Item into) {
    int found = table == null ? Memtable.ABSENT : table.find(groupKey, hash);
    return table != null && found != Memtable.ABSENT && table.get(found, row, into);
  }

  private byte @Nullable [] stored(KeyBound row, Item item) {
    CachedReader reader = layers.readerForCall();
    try {
      byte[] value = roots(reader).find(row, item) ? valueOf(item) : null;
      if (layers.worker.readLead.pays() && reader.hasReadOnlyCached()) {
        cacheForLearning().learn(this, row, value);
      }
      return value;
    } catch (CachedReader.Uncached uncached) {
      throw layers.missFor(uncached, StoredGroup.row(this, row.key()));
    } catch (DiskStore.Failure failure) {
      layers.failure = failure;
      throw failure;
    } finally {
      reader.close();
    }
  }

  private static byte @Nullable [] valueOf(Item item) {
    return item.kind == Item.ROW ? item.value() : null;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    change(KeyBound.before(key), value, 0, value.length);
  }

  @Override
  public void delete(byte[] key) {
    change(KeyBound.before(key), null, 0, 0);
  }

  /** Makes the changes of a write, with no copy of a key or value on the way. */
  static void apply(Layers layers, ChangeCursor change) {
    GroupRows rows = null;
    KeyBound row = layers.worker.changedRow;
    while (change.next()) {
      if (change.kind == ChangeCursor.GROUP) {
        rows = new GroupRows(layers, change.bytes, change.keyAt, change.keyLength);
        continue;
      }
      rows = rows == null ? new GroupRows(layers, new byte[0]) : rows;
      row.set(change.bytes, change.keyAt, change.keyLength, false);
      switch (change.kind) {
        case ChangeCursor.PUT ->
            rows.change(row, change.valueBytes, change.valueAt, change.valueLength);
        case ChangeCursor.DELETE -> rows.change(row, null, 0, 0);
        default -> rows.deleteRange(change.key(), change.value().toBytes());
      }
    }
  }

  private void change(KeyBound row, byte @Nullable [] value, int at, int length) {
    changing().put(group, row, value, at, length, layers.worker.changedItem);
    ChangedGroups changed = layers.worker.changedGroups;
    if (changed != null) {
      changed.addRow(layers.partition, hash, row);
    }
    if (layers.isCalled) {
      layers.worker.readLead.onChanged();
    }
    if (!layers.worker.readLead.pays()) {
      layers.cacheOwner = 0;
    } else if (owner() != 0) {
      cache().onChanged(this, row, value, at, length);
    }
  }

  private Memtable changing() {
    Memtable table = layers.changing();
    if (table != groupIn) {
      group = table.find(groupKey, hash);
      group = group == Memtable.ABSENT ? table.create(groupKey, hash) : group;
      groupIn = table;
    }
    ChangedGroups changed = layers.worker.changedGroups;
    if (changed != null) {
      changed.add(layers.partition, hash);
    }
    return table;
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    KeyBound low = KeyBound.before(from);
    KeyBound high = KeyBound.after(to);
    if (low.compareTo(high) < 0) {
      Memtable table = putGap(low, high);
      if (!layers.runs.isEmpty()) {
        layers.worker.measureLater(new DeletedRange(this, low.copy(), high.copy(), table));
      }
      if (owner() != 0) {
        cache().forget(this);
      }
    }
  }

  private Memtable putGap(KeyBound low, KeyBound high) {
    Memtable table = changing();
    table.putGap(group, low, high, layers.worker.changedItem);
    return table;
  }

  @Override
  public void ascend(byte[] from, byte[] to, Visitor visitor) {
    scan(KeyBound.before(from.clone()), KeyBound.after(to.clone()), false, visitor);
  }

  @Override
  public void descend(byte[] from, byte[] to, Visitor visitor) {
    scan(KeyBound.after(to.clone()), KeyBound.before(from.clone()), true, visitor);
  }

  private void scan(KeyBound start, KeyBound limit, boolean descending, Visitor visitor) {
    if (start.compareTo(limit) * (descending ? -1 : 1) >= 0) {
      return;
    } else if (owner() == 0) {
      scanLayers(start, limit, descending, visitor, 0);
      return;
    }
    KeyBound next = start;
    int rows = 0;
    for (int most = Math.max(1, layers.worker.likelyRows(descending)); ; most *= 2) {
      RowCache.Stretch known = cachedFrom(next, limit, descending, most);
      for (int i = 0; i < known.count; i++) {
        byte[] key = known.rows[2 * i];
        if (i == known.count - 1) {
          next = new KeyBound().set(key.clone(), 0, key.length, !descending);
        }
        rows++;
        if (!visitor.visit(key, known.rows[2 * i + 1])) {
          layers.worker.onScanned(descending, rows);
          return;
        }
      }
      if (known.reachesLimit) {
        layers.worker.onScanned(descending, rows);
        return;
      } else if (!known.isFull()) {
        scanLayers(next, limit, descending, visitor, rows);
        return;
      }
    }
  }

  private RowCache.Stretch cachedFrom(
      KeyBound start, KeyBound limit, boolean descending, int most) {
    RowCache.Stretch known = new RowCache.Stretch(most);
    if (owner() != 0) {
      cache().scan(this, start, limit, descending, known);
    }
    return known;
  }

  private void scanLayers(
      KeyBound start, KeyBound limit, boolean descending, Visitor visitor, int earlierRows) {
    RunWorker worker = layers.worker;
    CachedReader reader = layers.readerForCall();
    KeyBound lastRow = new KeyBound().set(start);
    int rows = earlierRows;
    boolean learns = worker.readLead.pays();
    MergedCursor items = null;
    try {
      items = merge(start, limit, descending, reader);
      reader.found.clear();
      boolean wanted = true;
      for (; wanted && nextRow(items, lastRow, descending); rows++) {
        if (learns) {
          reader.found.add(items.item());
        }
        wanted = visitor.visit(items.item().low.key(), items.item().value());
      }
      worker.onScanned(descending, rows);
      if (learns) {
        if (!wanted) {
          readAhead(items, lastRow, reader.found);
        }
        learn(start, wanted ? limit : lastRow, descending, reader);
      }
    } catch (CachedReader.Uncached uncached) {
      // A scan that is longer than was likely fetches as much again, so it misses only a few times.
      int more = Math.max(Math.max(1, rows), worker.likelyRows(descending) - rows);
      // A fetch sees no memtable, so it begins beyond what those have deleted.
      KeyBound from = (items == null ? start : items.far).copy();
      throw layers.missFor(uncached, StoredGroup.rows(this, from, limit, descending, more));
    } catch (DiskStore.Failure failure) {
      layers.failure = failure;
      throw failure;
    } finally {
      reader.close();
    }
  }

  /** A queue's next call wants the row after this one's, which is cheapest to take now. */
  private static void readAhead(MergedCursor items, KeyBound lastRow, FoundRows found) {
    for (int left = AHEAD_ITEMS;
        left > 0 && found.neededBytes() < AHEAD_BYTES && items.nextAtHand();
        left--) {
      if (!found.hasRoomFor(items.item())) {
        return;
      } else if (items.item().kind == Item.ROW) {
        found.add(items.item());
        lastRow.set(items.far);
      }
    }
  }

  /** Tells the cache what a scan has found. Memtables alone are quick enough without it. */
  private void learn(KeyBound start, KeyBound end, boolean descending, CachedReader reader) {
    if (layers.runs.isEmpty() || !reader.hasReadOnlyCached()) {
      return;
    }
    // Rows are mostly added beyond the highest, where the next descent will start.
    KeyBound high = !descending ? end : merge(start, null, false, reader).isEmpty() ? null : start;
    cacheForLearning().learn(this, descending ? end : start, high, reader.found);
  }

  /** Takes where the last row ended, and moves that on. */
  private boolean nextRow(MergedCursor items, KeyBound lastRow, boolean descending) {
    int deletions = 0;
    for (; items.next(); deletions++) {
      if (items.item().kind == Item.ROW) {
        noteDeletions(deletions, lastRow, items.near, descending);
        lastRow.set(items.far);
        return true;
      }
    }
    noteDeletions(deletions, lastRow, items.far, descending);
    return false;
  }

  /** A queue would otherwise step over all that it has ever popped, at each pop. */
  private void noteDeletions(int deletions, KeyBound from, KeyBound to, boolean descending) {
    if (deletions >= DELETIONS_WORTH_A_GAP) {
      KeyBound low = (descending ? to : from).copy();
      KeyBound high = (descending ? from : to).copy();
      layers.afterThisCall(() -> putGap(low, high));
    }
  }

  private MergedCursor merge(
      KeyBound start, @Nullable KeyBound limit, boolean descending, CachedReader source) {
    GroupRoots roots = roots(source);
    LayerCursor[] cursors = new LayerCursor[1 + layers.frozen.length + roots.runs.length];
    int count = 0;
    for (int i = -1; i < layers.frozen.length; i++) {
      Memtable table = i < 0 ? layers.active : layers.frozen[i].table();
      int found = table == null ? Memtable.ABSENT : table.find(groupKey, hash);
      if (table != null && found != Memtable.ABSENT) {
        cursors[count++] = table.cursor(found, descending, start);
      }
    }
    count = roots.addCursors(cursors, count, descending, start);
    return new MergedCursor(cursors, count, descending, start, limit);
  }
}
