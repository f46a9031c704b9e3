package dev.understudy.state.cache;

import static dev.understudy.state.cache.Page.ABSENT;
import static dev.understudy.state.cache.Page.DIRTY;
import static dev.understudy.state.cache.Page.FRESH;
import static dev.understudy.state.cache.Page.GAP_IS_EMPTY;
import static dev.understudy.state.cache.Page.NO_VALUE;
import static dev.understudy.state.cache.Page.ROW;

import dev.understudy.api.Text;
import dev.understudy.state.DiskStore;
import dev.understudy.state.rows.Words;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One partition's rows in an {@link Arena}. A change needs no read of the store, and stays until it
 * has been written back. All else may be forgotten at any time.
 *
 * <p>Reading changes no structure, so a call whose stack overflows in here leaves it sound.
 */
public final class RowCache {
  /** What {@link #get} gives if only the store can tell. It is told apart by its identity. */
  @SuppressWarnings("MutablePublicArray") // It has no elements.
  public static final byte[] UNKNOWN = {};

  /** What a changed row costs the store beyond its key and value. */
  private static final int CHANGE_BYTES = 32;

  /** Finding a group's highest key costs about as much as storing this many tombstones. */
  private static final int TOMBSTONES_WORTH_A_READ = 16;

  /** After so many changes without a read, the partition is taken for a backup. */
  private static final int CHANGES_AFTER_A_READ = 1024;

  private static final int SMALL_PAGE_BYTES = 512;
  private static final long SCRAMBLE = 0x9E3779B97F4A7C15L;

  final Arena arena;
  private final long seed;
  Pages pages;

  /** Of each group with a dirty page. Some come twice. */
  private int[] dirtyHashes = new int[0];

  private int changesUntilUnread;
  private int dirtyCount;
  private long dirtyBytes;

  @SuppressWarnings("UnusedVariable") // Unless it is kept, the compiler drops the reads.
  private int warmth;

  /** A group's dirty pages, in order, and what its rows' keys start with in the store. */
  private record Changed(byte[] prefix, List<Page> pages) {}

  /** The seed keeps callers from choosing names that collide. */
  public RowCache(Arena arena, long seed, boolean isStoreEmpty) {
    this.arena = arena;
    this.seed = seed;
    pages = new Pages(arena, this, isStoreEmpty);
  }

  /** Drops all rows, changed or not. */
  public void forget() {
    synchronized (arena) {
      pages.close();
      pages = new Pages(arena, this, false);
      dirtyCount = 0;
      dirtyBytes = 0;
    }
  }

  /** See {@link dev.understudy.env.Warmable#listParts}. */
  public void listParts(List<Object> found) {
    Collections.addAll(found, this, pages, pages.index);
  }

  public Group group(byte[] name) {
    long hash = seed + name.length;
    for (int at = 0; at < name.length; at += Long.BYTES) {
      hash = (hash ^ Words.from(name, at)) * SCRAMBLE;
      hash = (hash ^ (hash >>> 32)) * SCRAMBLE;
      hash ^= hash >>> 29;
    }
    return new Group(name, (int) ((hash * SCRAMBLE) >>> 32));
  }

  /** About what a write-back would write. */
  public long dirtyBytes() {
    return dirtyBytes;
  }

  /** A copy of the value, or null if there is none, or {@link #UNKNOWN}. */
  public byte @Nullable [] get(Group group, byte[] rowKey) {
    Key key = new Key(rowKey);
    synchronized (arena) {
      changesUntilUnread = CHANGES_AFTER_A_READ;
      Spot spot = pages.locate(group, key, false);
      Page page = spot.page();
      if (page == null) {
        return isEmptyGroup(spot) ? null : UNKNOWN;
      }
      page.setCredit(Arena.FULL_CREDIT);
      int found = page.find(key);
      int flags = page.flagsAt(found);
      return (flags & ROW) != 0 ? page.value(found) : flags == 0 ? UNKNOWN : null;
    }
  }

  /** Takes the next step of a scan that has more. */
  public void step(Scan scan) {
    synchronized (arena) {
      changesUntilUnread = CHANGES_AFTER_A_READ;
      Spot spot = pages.locate(scan.group, scan.position(), scan.descending);
      if (spot.page() != null) {
        spot.page().setCredit(Arena.FULL_CREDIT);
      }
      scan.step(spot, isEmptyGroup(spot));
    }
  }

  private boolean isEmptyGroup(Spot spot) {
    return spot.page() == null && spot.directory() == null && pages.hasEveryGroup;
  }

  public void put(Group group, byte[] rowKey, Text value) {
    Key key = new Key(rowKey);
    int length = value.lengthInBytes();
    synchronized (arena) {
      byte[] bytes = arena.staging(length);
      value.copyTo(bytes, 0);
      Spot spot = pages.open(group, key, Page.entryBytes(rowKey.length, length));
      Page page = Objects.requireNonNull(spot.page());
      int found = page.find(key);
      int old = page.flagsAt(found);
      dirtyBytes += CHANGE_BYTES + rowKey.length + length - dirtyBytesOf(page, found);
      int flags = ROW | DIRTY | (old & GAP_IS_EMPTY) | (isUnstored(old) ? FRESH : 0);
      markDirty(pages.set(group, spot, found, key, flags, bytes, length));
      arena.trim();
    }
  }

  /**
   * Returns true if the group's rows come and go between write-backs, so that knowing where its
   * stored keys end would spare many tombstones.
   */
  public boolean delete(Group group, byte[] rowKey) {
    Key key = new Key(rowKey);
    synchronized (arena) {
      Spot spot = pages.open(group, key, Page.entryBytes(rowKey.length, 0));
      Page page = Objects.requireNonNull(spot.page());
      int found = page.find(key);
      int old = page.flagsAt(found);
      boolean isBlind = (old & (ROW | DIRTY | FRESH | GAP_IS_EMPTY)) == (ROW | DIRTY);
      boolean isWorthARead = isBlind && page.countBlindDelete() == TOMBSTONES_WORTH_A_READ;
      dirtyBytes -= dirtyBytesOf(page, found);
      int flags = ABSENT | (old & GAP_IS_EMPTY);
      if (!isUnstored(old)) {
        dirtyBytes += CHANGE_BYTES + rowKey.length;
        markDirty(pages.set(group, spot, found, key, flags | DIRTY, NO_VALUE, 0));
      } else if (found > 0 && Page.isNeedless(flags, page.isGapEmpty(found - 1))) {
        page.remove(found, found + 1);
        pages.joinIfEmpty(spot);
      } else if (found >= 0) {
        page.set(found, key, flags, NO_VALUE, 0);
        pages.joinIfEmpty(spot);
      }
      arena.trim();
      return isWorthARead;
    }
  }

  /** Whether the store is known to lack the row of an entry with those flags. */
  private static boolean isUnstored(int flags) {
    return (flags & FRESH) != 0 || (flags & (ABSENT | DIRTY)) == ABSENT;
  }

  private static int dirtyBytesOf(Page page, int found) {
    return found >= 0 && (page.flags(found) & DIRTY) != 0
        ? CHANGE_BYTES + page.keyLength(found) + page.valueLength(found)
        : 0;
  }

  private int usualCredit() {
    return changesUntilUnread > 0 ? Arena.FULL_CREDIT : 1;
  }

  private void markDirty(Spot spot) {
    Page page = Objects.requireNonNull(spot.page());
    changesUntilUnread -= changesUntilUnread > 0 ? 1 : 0;
    page.setCredit(Math.max(page.credit(), usualCredit()));
    if (!page.isDirty()) {
      page.setDirty(true);
      if (spot.directory() != null) {
        spot.directory().setDirty(spot.range(), true);
      }
      if (dirtyCount == dirtyHashes.length) {
        dirtyHashes = Arrays.copyOf(dirtyHashes, Math.max(4, 2 * dirtyCount));
      }
      dirtyHashes[dirtyCount++] = page.hash();
    }
  }

  /** Empties the keys with {@code from <= key < end}. The caller must do the same in the store. */
  public void clear(Group group, byte[] from, byte[] end) {
    Key low = new Key(from);
    Key high = new Key(end);
    synchronized (arena) {
      forEachPage(
          group,
          low,
          high,
          spot -> {
            Page page = Objects.requireNonNull(spot.page());
            int first = lowerBound(page, low);
            int last = lowerBound(page, high);
            for (int index = first; index < last; index++) {
              dirtyBytes -= dirtyBytesOf(page, index);
            }
            page.remove(first + 1, last);
            page.set(first, new Key(page.key(first)), ABSENT | GAP_IS_EMPTY, NO_VALUE, 0);
            page.dropNeedless();
            pages.joinIfEmpty(spot);
          });
      arena.trim();
    }
  }

  /** Takes what the store has, as of the last write-back. Later changes stay. */
  public void learn(Stretch stored) {
    Group group = stored.group();
    synchronized (arena) {
      int leftBytes = 0;
      for (int row = 0; row < stored.keys().size(); row++) {
        leftBytes +=
            Page.entryBytes(stored.keys().get(row).length, stored.values().get(row).length);
      }
      for (int row = 0; row < stored.keys().size(); row++) {
        byte[] key = stored.keys().get(row);
        byte[] value = stored.values().get(row);
        learn(group, new Key(key), ROW, value, leftBytes);
        leftBytes -= Page.entryBytes(key.length, value.length);
      }
      Key low = new Key(stored.from());
      if (stored.isOneKey()) {
        learn(group, low, ABSENT, NO_VALUE, 0);
      } else {
        Key high = stored.end() == null ? null : new Key(stored.end());
        forEachPage(group, low, high, spot -> learnGaps(spot, low, high, stored));
      }
      arena.trim();
    }
  }

  private void learn(Group group, Key key, int flags, byte[] value, int comingBytes) {
    Spot spot = pages.reserve(group, key, comingBytes);
    Page page = Objects.requireNonNull(spot.page());
    page.setCredit(Arena.FULL_CREDIT);
    int found = page.find(key);
    if (page.flagsAt(found) == 0) {
      pages.set(group, spot, found, key, flags, value, value.length);
    }
  }

  private void learnGaps(Spot spot, Key low, @Nullable Key high, Stretch stored) {
    Page page = Objects.requireNonNull(spot.page());
    int last = high == null ? page.count() : lowerBound(page, high);
    for (int index = lowerBound(page, low); index < last; index++) {
      int flags = page.flags(index);
      if (flags == 0) {
        flags = ABSENT;
      } else if ((flags & DIRTY) != 0
          && Collections.binarySearch(stored.keys(), page.key(index), Words::compare) < 0) {
        dirtyBytes -= (flags & ROW) != 0 ? 0 : dirtyBytesOf(page, index);
        flags = (flags & ROW) != 0 ? flags | FRESH : ABSENT;
      }
      page.setFlags(index, flags | GAP_IS_EMPTY);
    }
    page.dropNeedless();
    page.setCredit(Arena.FULL_CREDIT);
  }

  /** Visits a page for each part of a range, once both of its ends have entries. */
  private void forEachPage(Group group, Key low, @Nullable Key high, Consumer<Spot> action) {
    if (high != null) {
      addBoundary(group, high);
    }
    addBoundary(group, low);
    for (Key at = low;
        at != null && (high == null || Words.compare(at.bytes(), high.bytes()) < 0); ) {
      Spot spot = pages.open(group, at, 0);
      at = spot.end();
      action.accept(spot);
    }
  }

  private void addBoundary(Group group, Key key) {
    Spot spot = pages.open(group, key, Page.entryBytes(key.bytes().length, 0));
    Page page = Objects.requireNonNull(spot.page());
    int found = page.find(key);
    if (found < 0) {
      pages.set(group, spot, found, key, page.flagsAt(found), NO_VALUE, 0);
    }
  }

  private static int lowerBound(Page page, Key key) {
    int found = page.find(key);
    return found >= 0 ? found : ~found;
  }

  /**
   * Adds the changed rows to a batch, in the store's order, which it takes much faster.
   *
   * @param prefixOf gives what the keys of a group's rows start with
   */
  public void addChangesTo(DiskStore.Batch batch, UnaryOperator<byte[]> prefixOf) {
    synchronized (arena) {
      warmth += Warming.ofHashes(arena, pages.index, dirtyHashes, dirtyCount);
      List<Changed> groups = new ArrayList<>(dirtyCount);
      forEachDirtyGroup(
          dirty -> groups.add(new Changed(prefixOf.apply(dirty.get(0).name()), dirty)));
      groups.sort(Comparator.comparing(Changed::prefix, Arrays::compareUnsigned));
      byte[] key = new byte[64];
      for (Changed group : groups) {
        for (Page page : group.pages) {
          key = addChangesTo(batch, page, group.prefix, key);
        }
      }
    }
  }

  /** Builds keys in the buffer, or in a larger one, which it returns. */
  private byte[] addChangesTo(DiskStore.Batch batch, Page page, byte[] prefix, byte[] buffer) {
    byte[] key = buffer;
    for (int index = 0, count = page.count(); index < count; index++) {
      int flags = page.flags(index);
      if ((flags & DIRTY) == 0) {
        continue;
      }
      int keyLength = prefix.length + page.keyLength(index);
      key = keyLength > key.length ? new byte[keyLength] : key;
      System.arraycopy(prefix, 0, key, 0, prefix.length);
      page.copyKey(index, key, prefix.length);
      if ((flags & ROW) == 0) {
        batch.delete(key, keyLength);
      } else {
        byte[] value = arena.staging(page.valueLength(index));
        page.copyValue(index, value);
        batch.put(key, keyLength, value, 0, page.valueLength(index));
      }
    }
    return key;
  }

  /** The store has taken all changes. */
  public void onWrittenBack() {
    synchronized (arena) {
      List<Page> written = new ArrayList<>(dirtyCount);
      forEachDirtyGroup(written::addAll);
      written.forEach(this::markClean);
      dirtyHashes = dirtyHashes.length > 4 * dirtyCount + 64 ? new int[0] : dirtyHashes;
      dirtyCount = 0;
      dirtyBytes = 0;
    }
  }

  private void markClean(Page page) {
    for (int index = 0, count = page.count(); index < count; index++) {
      int flags = page.flags(index);
      if ((flags & DIRTY) != 0) {
        page.setFlags(index, flags & ~(DIRTY | FRESH));
      }
    }
    page.dropNeedless();
    page.setDirty(false);
    Spot spot = pages.spotOf(page);
    if (spot.directory() != null) {
      spot.directory().setDirty(spot.range(), false);
      pages.joinIfEmpty(spot);
    }
  }

  private void forEachDirtyGroup(Consumer<List<Page>> action) {
    Arrays.sort(dirtyHashes, 0, dirtyCount);
    GroupIndex index = pages.index;
    for (int i = 0; i < dirtyCount; i++) {
      int hash = dirtyHashes[i];
      int cell = i > 0 && hash == dirtyHashes[i - 1] ? -1 : index.first(hash);
      for (; cell >= 0; cell = index.next(hash, cell)) {
        List<Page> dirty = dirtyPages(index.value(cell));
        if (!dirty.isEmpty()) {
          action.accept(dirty);
        }
      }
    }
  }

  private List<Page> dirtyPages(int indexed) {
    if (indexed > 0) {
      Page page = arena.page(indexed);
      return page.isDirty() ? List.of(page) : List.of();
    }
    Directory directory = pages.directory(indexed);
    List<Page> dirty = new ArrayList<>();
    for (int range = 0; range < directory.count(); range++) {
      if (directory.isDirty(range)) {
        dirty.add(arena.page(directory.address(range)));
      }
    }
    return dirty;
  }

  /** The arena wants the block, and has room for the page elsewhere. */
  void move(Page page) {
    pages.move(page);
  }

  /**
   * The arena wants the block, and has room only for what must stay. Most calls begin with their
   * group's summary, which takes a fiftieth of a page, so that stays as a page of its own.
   */
  void shed(Page page) {
    int summary = page.size() > SMALL_PAGE_BYTES && page.count() > 2 ? page.summaryIndex() : -1;
    if (page.isDirty() || summary >= 0) {
      page.keepOnlyChangesAnd(summary);
      page.setCredit(summary >= 0 && !page.isDirty() ? usualCredit() : page.credit());
      pages.move(page);
    } else {
      pages.hasEveryGroup = false;
      pages.drop(page);
    }
  }
}
