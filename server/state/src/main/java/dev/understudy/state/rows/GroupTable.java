package dev.understudy.state.rows;

import dev.understudy.api.Rows;
import dev.understudy.api.Text;
import dev.understudy.service.rows.SystemGroups;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One partition's rows in memory: an open hash table whose entries are the groups themselves, each
 * a {@link Page} or a {@link PagedGroup}.
 *
 * <p>Freezing copies only the table. While a frozen view is open, a page from an earlier epoch is
 * copied before it is changed.
 */
public final class GroupTable implements Groups {
  private static final int FIRST_CAPACITY = 8;

  Slabs slabs = Slabs.NONE;

  private final long seed;
  private @Nullable Object[] slots = new Object[FIRST_CAPACITY];
  private int[] hashes = new int[FIRST_CAPACITY];
  private int groups;
  private long pageBytes;
  private long rowBytes;

  /** Changes whenever a group may have moved to another slot, or become another object. */
  private int layout;

  private int epoch;

  /** The open frozen views, oldest first, or null if there is none. */
  private @Nullable List<View> views;

  /**
   * A view holds the pages of earlier epochs that the table had when it was frozen.
   *
   * @param retired those that have left the table since, and that no newer view holds
   */
  private record View(RowSource rows, int epoch, List<Page> retired) {}

  /** The seed keeps chosen names from colliding. Nothing observable depends on it. */
  public GroupTable(long seed) {
    this.seed = seed;
  }

  @Override
  public Group rows(byte[] name) {
    return new Group(name);
  }

  boolean has(byte[] name) {
    return new Group(name).group != null;
  }

  /** It goes through all hashes, and opens only the groups that have the prefix's tag. */
  @Override
  public List<byte[]> names(byte[] prefix, int limit) {
    List<byte[]> names = new ArrayList<>();
    int tag = tagOf(prefix);
    for (int slot = 0; slot < slots.length && names.size() < limit; slot++) {
      Object group =
          (tag == 0 ? hashes[slot] >= 0 : hashes[slot] >>> 24 == tag) ? slots[slot] : null;
      if (group != null && PagedGroup.page(group, 0).isUnder(prefix)) {
        names.add(PagedGroup.page(group, 0).name());
      }
    }
    return names;
  }

  /** About the heap that the rows take. */
  public long memoryBytes() {
    return pageBytes + 8L * slots.length;
  }

  /** What the rows take without their spare room, so every deletion lowers it. */
  public long rowBytes() {
    return rowBytes;
  }

  /** The rows as they are now, until the matching {@link #thaw}. */
  public RowSource freeze() {
    if (views == null) {
      views = new ArrayList<>(1);
    }
    RowSource rows = new FrozenGroups(slots.clone());
    views.add(new View(rows, ++epoch, new ArrayList<>(0)));
    return rows;
  }

  /** Ends the newest frozen view. */
  public void thaw() {
    thaw(Objects.requireNonNull(newestView()).rows);
  }

  /** Ends a frozen view, which nothing may read from now on. */
  public void thaw(RowSource rows) {
    List<View> open = Objects.requireNonNull(views);
    int position = open.stream().map(View::rows).toList().indexOf(rows);
    View older = position > 0 ? open.get(position - 1) : null;
    open.remove(position).retired.forEach(page -> retire(page, older));
    if (open.isEmpty()) {
      views = null;
    }
  }

  /**
   * Takes room for pages from those slabs from now on. The table then belongs to their thread, and
   * must be {@link #clear}ed at its end.
   */
  public void use(Slabs shared) {
    slabs = shared;
  }

  /** Removes all rows. Frozen views stay as they are. */
  public void clear() {
    for (Object group : slots) {
      for (int page = 0; group != null && page < PagedGroup.pageCount(group); page++) {
        drop(PagedGroup.page(group, page));
      }
    }
    slots = new Object[FIRST_CAPACITY];
    hashes = new int[FIRST_CAPACITY];
    groups = 0;
    layout++;
  }

  /** Takes note of a new page. */
  Page count(Page page) {
    pageBytes += page.memoryBytes();
    rowBytes += page.usedRoom();
    return page;
  }

  private void uncount(Page page) {
    pageBytes -= page.memoryBytes();
    rowBytes -= page.usedRoom();
  }

  /** Takes note that a page has left the table. */
  void drop(Page page) {
    uncount(page);
    retire(page, newestView());
  }

  private void retire(Page page, @Nullable View view) {
    if (view == null || page.epoch >= view.epoch) {
      page.release(slabs);
    } else {
      view.retired.add(page);
    }
  }

  private boolean isFrozen(int madeInEpoch) {
    View newest = newestView();
    return newest != null && madeInEpoch < newest.epoch;
  }

  private @Nullable View newestView() {
    return views == null ? null : views.get(views.size() - 1);
  }

  /**
   * Reads a group of each table into the processor's cache, a step at a time for all of them, so
   * that their misses overlap. The caller must keep the sum.
   */
  public static int warm(GroupTable[] tables, byte[][] names, int count) {
    int[] hashes = new int[count];
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += tables[i].slots.length + tables[i].hashes.length;
    }
    for (int i = 0; i < count; i++) {
      hashes[i] = tables[i].hash(names[i]);
    }
    for (int i = 0; i < count; i++) {
      sum += tables[i].warmSlot(hashes[i]);
    }
    @Nullable Object[] groups = new Object[count];
    for (int i = 0; i < count; i++) {
      groups[i] = tables[i].likelyGroup(hashes[i]);
    }
    for (Object group : groups) {
      sum += group instanceof Page page ? page.count() : 0;
    }
    for (Object group : groups) {
      sum += group instanceof Page page ? page.warmSlots() : 0;
    }
    for (Object group : groups) {
      sum += group instanceof Page page ? page.warmRows() : 0;
    }
    return sum;
  }

  /** Unlike a search, this has no branch that waits for what it reads. */
  private int warmSlot(int hash) {
    int slot = hash & (hashes.length - 1);
    return hashes[slot] + (slots[slot] == null ? 0 : 1);
  }

  private @Nullable Object likelyGroup(int hash) {
    int mask = slots.length - 1;
    int slot = hash & mask;
    while (hashes[slot] != hash && slots[slot] != null) {
      slot = (slot + 1) & mask;
    }
    return slots[slot];
  }

  private int hash(byte[] name) {
    long hash = mix(seed + name.length, Words.prefix(name));
    for (int at = Long.BYTES; at < name.length; at += Long.BYTES) {
      hash = mix(hash, Words.get(name, Math.min(at, name.length - Long.BYTES)));
    }
    int bits = (int) ((hash * 0xBF58476D1CE4E5B9L) >>> 32);
    int tag = tagOf(name);
    return tag == 0 ? bits & Integer.MAX_VALUE : (bits & 0xFFFFFF) | tag << 24;
  }

  /** The top byte of the hash of each of a key's groups, or 0 for a group of no key. */
  private static int tagOf(byte[] name) {
    return SystemGroups.isOfKey(name, 0, name.length)
        ? 0x80 | (name[SystemGroups.THROUGH_HASH_BYTES - 1] & 0x7F)
        : 0;
  }

  private static long mix(long hash, long word) {
    long sum = hash + word;
    long product = (sum ^ sum >>> 32) * 0x9E3779B97F4A7C15L;
    return product ^ product >>> 29;
  }

  /** The slot of a group, or the free slot in which it belongs. */
  private int slotOf(byte[] name, int hash) {
    int mask = slots.length - 1;
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      Object group = slots[slot];
      if (group == null || (hashes[slot] == hash && PagedGroup.page(group, 0).isNamed(name))) {
        return slot;
      }
    }
  }

  private void add(int slot, int hash, Page page) {
    slots[slot] = count(page);
    hashes[slot] = hash;
    layout++;
    if (++groups > slots.length / 4 * 3) {
      resize(slots.length * 2);
    }
  }

  /** Empties a slot, and moves back the entries that had to probe past it. */
  private void remove(int slot) {
    int mask = slots.length - 1;
    int free = slot;
    for (int next = (slot + 1) & mask; slots[next] != null; next = (next + 1) & mask) {
      if (((next - hashes[next]) & mask) >= ((next - free) & mask)) {
        slots[free] = slots[next];
        hashes[free] = hashes[next];
        free = next;
      }
    }
    slots[free] = null;
    layout++;
    if (--groups < slots.length / 8 && slots.length > FIRST_CAPACITY) {
      resize(slots.length / 2);
    }
  }

  private void resize(int capacity) {
    @Nullable Object[] oldSlots = slots;
    int[] oldHashes = hashes;
    slots = new Object[capacity];
    hashes = new int[capacity];
    for (int old = 0; old < oldSlots.length; old++) {
      if (oldSlots[old] != null) {
        int slot = oldHashes[old] & (capacity - 1);
        while (slots[slot] != null) {
          slot = (slot + 1) & (capacity - 1);
        }
        slots[slot] = oldSlots[old];
        hashes[slot] = oldHashes[old];
      }
    }
  }

  /** A handle on one group, which need not have rows. */
  public final class Group implements Rows {
    private final byte[] name;
    private final int hash;
    private int slot;
    private @Nullable Object group;
    private int layoutSeen;

    private Group(byte[] name) {
      this.name = name;
      hash = hash(name);
      look();
    }

    /** Makes a group without rows, which must get some next, with room for so many bytes. */
    public void reserve(int rows, int bytes) {
      if (group() == null) {
        create(Math.min(Page.MAX_ROWS, rows), Math.min(Page.SPLIT_BYTES, bytes));
      }
    }

    private Object create(int rows, int bytes) {
      add(slot, hash, new Page(name, rows, bytes, epoch, slabs));
      return Objects.requireNonNull(group());
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      Object group = group();
      if (group == null) {
        return null;
      }
      Page page = PagedGroup.page(group, PagedGroup.locate(group, key));
      int found = page.find(Words.prefix(key), key);
      return found < 0 ? null : page.value(found);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      // Nothing here decodes a value, so any bytes may pass for text.
      put(key, Text.view(value, 0, value.length));
    }

    @Override
    public void put(byte[] key, Text value) {
      Object group = group();
      if (group == null) {
        group = create(1, Page.keyRoom(key.length) + value.lengthInBytes());
      }
      int position = PagedGroup.locate(group, key);
      Page page = writable(position, PagedGroup.page(group, position));
      long prefix = Words.prefix(key);
      int found = page.find(prefix, key);
      if (found >= 0 && page.overwrite(found, value)) {
        return;
      }
      uncount(page);
      if (found < 0) {
        page.insert(~found, prefix, key, value, slabs);
      } else {
        page.remove(found);
        page.insert(found, prefix, key, value, slabs);
        page.shrinkIfSparse(slabs);
      }
      count(page);
      if (page.usedRoom() > Page.SPLIT_BYTES && page.count() > 1) {
        paged().split(position, ~found == page.count() - 1, GroupTable.this);
      }
    }

    @Override
    public void delete(byte[] key) {
      Object group = group();
      if (group == null) {
        return;
      }
      int position = PagedGroup.locate(group, key);
      Page old = PagedGroup.page(group, position);
      int found = old.find(Words.prefix(key), key);
      if (found < 0) {
        return;
      }
      if (group == old && old.count() == 1) {
        drop(old);
        remove(slot);
        return;
      }
      Page page = writable(position, old);
      uncount(page);
      page.remove(found);
      page.shrinkIfSparse(slabs);
      count(page);
      if (group != old) {
        mergeIfSmall(position);
      }
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
      Object group = group();
      if (group != null && PagedGroup.locate(group, to) - PagedGroup.locate(group, from) > 1) {
        paged()
            .remove(
                PagedGroup.locate(group, from) + 1, PagedGroup.locate(group, to), GroupTable.this);
      }
      Rows.super.deleteRange(from, to);
    }

    private void mergeIfSmall(int position) {
      PagedGroup paged = paged();
      paged.mergeIfSmall(position, GroupTable.this);
      if (PagedGroup.pageCount(paged) == 1) {
        become(PagedGroup.page(paged, 0));
      }
    }

    @Override
    public void ascend(byte[] from, byte[] to, Visitor visitor) {
      visit(cursor(from, false), to, visitor);
    }

    @Override
    public void descend(byte[] from, byte[] to, Visitor visitor) {
      visit(cursor(to, true), from, visitor);
    }

    private RowCursor cursor(byte[] start, boolean descending) {
      return new RowCursor(group(), start, descending);
    }

    /** The same from a bound, which lies just under the key that it equals. */
    public RowCursor cursorFromBound(byte[] bound, boolean descending) {
      RowCursor cursor = cursor(bound, descending);
      if (descending && cursor.hasRow() && cursor.compareTo(bound) == 0) {
        cursor.advance();
      }
      return cursor;
    }

    private void visit(RowCursor cursor, byte[] end, Visitor visitor) {
      while (cursor.hasRow()
          && cursor.compareTo(end) <= 0
          && visitor.visit(cursor.key(), cursor.value())) {
        cursor.advance();
      }
    }

    private @Nullable Object group() {
      if (layoutSeen != layout) {
        look();
      }
      return group;
    }

    private void look() {
      slot = slotOf(name, hash);
      group = slots[slot];
      layoutSeen = layout;
    }

    private void become(Object other) {
      slots[slot] = other;
      group = other;
      layoutSeen = ++layout;
    }

    private Page writable(int position, Page page) {
      if (!isFrozen(page.epoch)) {
        return page;
      }
      Page copy = count(page.copy(epoch, slabs));
      drop(page);
      if (group == page) {
        become(copy);
      } else {
        paged().set(position, copy);
      }
      return copy;
    }

    /** This group as a list of pages that may be changed. */
    private PagedGroup paged() {
      Object old = Objects.requireNonNull(group);
      PagedGroup paged = old instanceof PagedGroup list ? list : new PagedGroup((Page) old, epoch);
      if (isFrozen(paged.epoch)) {
        paged = paged.copy(epoch);
      }
      if (paged != old) {
        become(paged);
      }
      return paged;
    }
  }
}
