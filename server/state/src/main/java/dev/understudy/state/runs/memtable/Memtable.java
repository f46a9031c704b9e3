package dev.understudy.state.runs.memtable;

import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyBound;
import dev.understudy.state.runs.block.LayerCursor;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A partition's latest changes, in pages that hold no references. A change reads no other layer.
 * One thread changes it, and once it is frozen any may read it.
 *
 * <p>A group is the address of its record: four bytes for {@link ItemOrder}, the length of its key,
 * and that key.
 */
public final class Memtable {
  public static final int ABSENT = -1;

  private static final int KEY_LENGTH = 4;
  private static final int KEY = 8;

  /** About how many rows of older layers it deletes one by one. */
  public long deletions;

  /** About how many bytes of older runs its gaps cover, so far. Only the loop adds to it. */
  public volatile long coveredBytes;

  public boolean isExported;

  public final Arena arena;
  public final ItemOrder order;
  private final PagePool pool;

  /** Open addressing: a group's hash, which is never 0, in the high half, and its address. */
  private long[] groups;

  private int groupCount;

  public Memtable(PagePool pool) {
    this.pool = pool;
    groups = pool.takeTable(16);
    arena = new Arena(pool);
    order = new ItemOrder(arena);
  }

  public long bytes() {
    return arena.bytes() + (long) Long.BYTES * groups.length;
  }

  /** Has its pages reused, unless an export may still read them. */
  public void release() {
    if (!isExported) {
      arena.release();
      pool.giveBack(groups);
      groups = new long[0];
    }
  }

  public static int hashOf(byte[] key, long seed) {
    long hash = seed;
    int at = 0;
    for (; at + Long.BYTES <= key.length; at += Long.BYTES) {
      hash = (hash ^ Arena.getLong(key, at)) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> 32;
    }
    for (; at < key.length; at++) {
      hash = (hash ^ key[at]) * 0xC2B2AE3D27D4EB4FL;
    }
    return (int) (((hash ^ (hash >>> 29)) * 0xBF58476D1CE4E5B9L) >>> 32) | Integer.MIN_VALUE;
  }

  public int find(byte[] key, int hash) {
    int mask = groups.length - 1;
    for (int at = hash & mask; groups[at] != 0; at = (at + 1) & mask) {
      int group = (int) groups[at];
      if ((int) (groups[at] >>> 32) == hash) {
        byte[] array = arena.array(group);
        int from = Arena.offset(group) + KEY;
        if (Arrays.equals(array, from, from + keyLengthOf(group), key, 0, key.length)) {
          return group;
        }
      }
    }
    return ABSENT;
  }

  /** The group that {@link #find} would most likely give, without reading any. */
  int guess(int hash) {
    int mask = groups.length - 1;
    for (int at = hash & mask; groups[at] != 0; at = (at + 1) & mask) {
      if ((int) (groups[at] >>> 32) == hash) {
        return (int) groups[at];
      }
    }
    return ABSENT;
  }

  public int create(byte[] key, int hash) {
    if (++groupCount * 4 > groups.length * 3) {
      long[] old = groups;
      groups = pool.takeTable(2 * old.length);
      for (long known : old) {
        if (known != 0) {
          enter(known);
        }
      }
      pool.giveBack(old);
    }
    int group = arena.allocate(KEY + key.length);
    Arena.setInt(arena.array(group), Arena.offset(group) + KEY_LENGTH, key.length);
    System.arraycopy(key, 0, arena.array(group), Arena.offset(group) + KEY, key.length);
    order.create(group);
    enter((long) hash << 32 | group);
    return group;
  }

  private void enter(long hashAndGroup) {
    int mask = groups.length - 1;
    int at = (int) (hashAndGroup >>> 32) & mask;
    while (groups[at] != 0) {
      at = (at + 1) & mask;
    }
    groups[at] = hashAndGroup;
  }

  private int keyLengthOf(int group) {
    return Arena.getInt(arena.array(group), Arena.offset(group) + KEY_LENGTH);
  }

  /** A group and its key. */
  public record Named(KeyBound key, int group) {}

  /** Shows the keys of its groups in no order. Each is valid only during the call. */
  public void forEachGroup(Consumer<KeyBound> viewer) {
    KeyBound key = new KeyBound();
    for (long known : groups) {
      if (known != 0) {
        viewer.accept(keyOf((int) known, key));
      }
    }
  }

  private KeyBound keyOf(int group, KeyBound into) {
    return into.set(arena.array(group), Arena.offset(group) + KEY, keyLengthOf(group), false);
  }

  public Named[] sortedGroups() {
    Named[] sorted = new Named[groupCount];
    int count = 0;
    for (long known : groups) {
      if (known != 0) {
        int group = (int) known;
        sorted[count++] = new Named(keyOf(group, new KeyBound()), group);
      }
    }
    Arrays.sort(sorted, (one, other) -> one.key.compareTo(other.key));
    return sorted;
  }

  /** Reads some of those groups into the processor's cache. The caller must keep the sum. */
  public int touch(Named[] groups, int from, int to) {
    int[] leaves = new int[to - from];
    int sum = 0;
    for (int i = from; i < to; i++) {
      leaves[i - from] = order.firstLeaf(groups[i].group);
    }
    for (int leaf : leaves) {
      sum += arena.touchTwoLines(leaf);
    }
    for (int leaf : leaves) {
      sum += order.touchItems(leaf);
    }
    return sum;
  }

  /** Whether it has an item for the key that follows the cut. That is then read. */
  public boolean get(int group, KeyBound key, Item into) {
    return holds(group, order.floor(group, key, true, into), key, into);
  }

  private boolean holds(int group, int place, KeyBound key, Item into) {
    if (place == ItemOrder.NONE || !order.mayHold(group, place, key)) {
      return false;
    }
    order.read(group, place, into);
    return into.high.compareTo(key) > 0;
  }

  /** Sets the row that follows the cut to a part of an array, or deletes it if there is none. */
  public void put(
      int group, KeyBound key, byte @Nullable [] value, int valueAt, int length, Item probe) {
    int place = order.floor(group, key, true, probe);
    boolean held = holds(group, place, key, probe);
    if (held && value == null && probe.kind != Item.ROW) {
      return;
    } else if (held && probe.kind == Item.GAP) {
      carve(group, key, new KeyBound().set(key, true), probe);
      put(group, key, value, valueAt, length, probe);
      return;
    }

    int size = Item.size(key.length, length);
    byte[] array = probe.bytes;
    int at = probe.start;
    if (!held || size > probe.end - probe.start) {
      int item = arena.allocate(size);
      array = arena.array(item);
      at = Arena.offset(item);
      if (held) {
        order.replace(group, place, item);
      } else {
        order.insertAfter(group, place, key.prefix, item, false);
        deletions += value == null ? 1 : 0;
      }
    }
    int bodyAt = Item.begin(array, at, value == null ? Item.DELETED : Item.ROW, key, length);
    if (value != null) {
      System.arraycopy(value, valueAt, array, bodyAt, length);
    }
  }

  /** The cuts must not point into this table. */
  public void putGap(int group, KeyBound low, KeyBound high, Item probe) {
    carve(group, low, high, probe);
    insertGap(group, Item.gap(low, high), probe);
  }

  /** Leaves no item between two cuts. */
  private void carve(int group, KeyBound low, KeyBound high, Item probe) {
    byte[] below = null;
    byte[] above = null;
    for (int place = order.floor(group, high, false, probe);
        place != ItemOrder.NONE;
        place = order.floor(group, high, false, probe)) {
      order.read(group, place, probe);
      if (probe.high.compareTo(low) <= 0) {
        break;
      }
      above = probe.high.compareTo(high) > 0 ? Item.gap(high, probe.high) : above;
      below = probe.low.compareTo(low) < 0 ? Item.gap(probe.low, low) : below;
      order.remove(group, place);
    }
    insertGap(group, below, probe);
    insertGap(group, above, probe);
  }

  private void insertGap(int group, byte @Nullable [] gap, Item probe) {
    if (gap != null) {
      int item = arena.allocate(gap.length);
      System.arraycopy(gap, 0, arena.array(item), Arena.offset(item), gap.length);
      probe.read(gap, 0);
      KeyBound low = new KeyBound().set(probe.low);
      order.insertAfter(group, order.floor(group, low, true, probe), low.prefix, item, true);
    }
  }

  public LayerCursor cursor(int group, boolean descending, KeyBound from) {
    SlotCursor cursor = new SlotCursor(descending);
    cursor.group = group;
    cursor.search(from);
    return cursor;
  }

  /** It has no item until it {@linkplain SlotCursor#restartIn starts} in a group. */
  public SlotCursor ascendingCursor() {
    return new SlotCursor(false);
  }

  /** Walks a group's items. */
  public final class SlotCursor extends LayerCursor {
    private int group;
    private int place = ItemOrder.NONE;

    private SlotCursor(boolean descending) {
      super(descending);
    }

    /** Goes to the first item of a group. */
    public SlotCursor restartIn(int next) {
      group = next;
      goTo(order.after(group, ItemOrder.NONE));
      return this;
    }

    @Override
    public void advance() {
      goTo(step > 0 ? order.after(group, place) : order.before(group, place));
    }

    @Override
    public void search(KeyBound keyBound) {
      goTo(order.floor(group, keyBound, step > 0, this));
      if (step > 0 && (!valid || isBehind(keyBound))) {
        advance();
      }
    }

    private void goTo(int next) {
      place = next;
      valid = next != ItemOrder.NONE;
      if (valid) {
        order.read(group, place, this);
      }
    }
  }
}
