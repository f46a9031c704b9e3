package dev.understudy.state.runs.memtable;

import dev.understudy.state.runs.block.Item;
import dev.understudy.state.runs.block.KeyBound;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the items of a {@link Memtable}'s groups in order. A slot is an item's address and the
 * prefix of its key. A group has one leaf of slots, or once that is full a list of leaves, none of
 * which is empty.
 *
 * <p>A group is the address of four bytes: its leaf's address, or the inverse of its list's number.
 * A place in it is the number of a leaf and of a slot, as one integer.
 */
final class ItemOrder {
  /** The place before the first. */
  static final int NONE = -1;

  private static final int SLOT_BITS = 8;
  private static final int MOST_SLOTS = 108;
  private static final int FIRST_SLOTS = 4;
  private static final int SLOT_BYTES = 12;
  private static final int ADDRESS = 8;
  private static final int CAPACITY = 4;
  private static final int HEAD_BYTES = 8;

  /** Marks a gap's slot, so that a search need not look at its other neighbours. */
  private static final int IS_GAP = 1 << 31;

  private final Arena arena;
  private final List<Leaves> lists = new ArrayList<>(0);

  ItemOrder(Arena arena) {
    this.arena = arena;
  }

  void create(int group) {
    setHead(group, newLeaf(FIRST_SLOTS));
  }

  /** The address of a group's first leaf. */
  int firstLeaf(int group) {
    return leafOf(group, 0);
  }

  /** The address of a leaf's first item, or its own if it is empty. */
  int firstItem(int leaf) {
    int at = slotAt(leaf, 0) + ADDRESS;
    return countOf(leaf) == 0 ? leaf : Arena.getInt(arena.array(leaf), at) & ~IS_GAP;
  }

  /** Reads both ends of a leaf's items into the processor's cache. The caller must keep the sum. */
  int touchItems(int leaf) {
    byte[] array = arena.array(leaf);
    int sum = 0;
    for (int at = slotAt(leaf, 0), end = slotAt(leaf, countOf(leaf)); at < end; at += SLOT_BYTES) {
      sum += arena.touchTwoLines(Arena.getInt(array, at + ADDRESS) & ~IS_GAP);
    }
    return sum;
  }

  /** The last item that starts before the cut, or at it if that is allowed. */
  int floor(int group, KeyBound keyBound, boolean orAt, Item probe) {
    int head = headOf(group);
    int number = 0;
    if (head < 0) {
      Leaves leaves = lists.get(~head);
      for (int high = leaves.count - 1; number < high; ) {
        int middle = (number + high + 1) >>> 1;
        int order = Long.compareUnsigned(leaves.prefixes[middle], keyBound.prefix);
        if (order < 0
            || (order == 0 && startsBy(leaves.addresses[middle], 0, keyBound, orAt, probe))) {
          number = middle;
        } else {
          high = middle - 1;
        }
      }
      head = leaves.addresses[number];
    }
    int low = 0;
    int high = countOf(head) - 1;
    // A summary row is mostly the lowest, and most new keys are the highest.
    if (high > 1 && !startsBy(head, 1, keyBound, orAt, probe)) {
      high = 0;
    }
    for (int middle = high; low <= high; middle = (low + high) >>> 1) {
      if (startsBy(head, middle, keyBound, orAt, probe)) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return high < 0 ? NONE : number << SLOT_BITS | high;
  }

  private boolean startsBy(int leaf, int slot, KeyBound keyBound, boolean orAt, Item probe) {
    byte[] array = arena.array(leaf);
    int at = slotAt(leaf, slot);
    long prefix = Arena.getLong(array, at);
    if (prefix != keyBound.prefix) {
      return Long.compareUnsigned(prefix, keyBound.prefix) < 0;
    }
    int item = Arena.getInt(array, at + ADDRESS) & ~IS_GAP;
    probe.readLow(arena.array(item), Arena.offset(item));
    return probe.low.compareTo(keyBound) < (orAt ? 1 : 0);
  }

  /** False only if the item there, which starts no later than the key, cannot hold that key. */
  boolean mayHold(int group, int place, KeyBound key) {
    int leaf = leafOf(group, place);
    byte[] array = arena.array(leaf);
    int at = slotAt(leaf, slotOf(place));
    return Arena.getLong(array, at) == key.prefix || Arena.getInt(array, at + ADDRESS) < 0;
  }

  void read(int group, int place, Item into) {
    int leaf = leafOf(group, place);
    int item = Arena.getInt(arena.array(leaf), slotAt(leaf, slotOf(place)) + ADDRESS) & ~IS_GAP;
    into.read(arena.array(item), Arena.offset(item));
  }

  /** The place after another, or {@link #NONE} at the end. */
  int after(int group, int place) {
    if (place == NONE) {
      return countOf(leafOf(group, 0)) > 0 ? 0 : NONE;
    } else if (slotOf(place) + 1 < countOf(leafOf(group, place))) {
      return place + 1;
    }
    int head = headOf(group);
    int number = (place >>> SLOT_BITS) + 1;
    return head < 0 && number < lists.get(~head).count ? number << SLOT_BITS : NONE;
  }

  int before(int group, int place) {
    if (slotOf(place) > 0 || place == 0) {
      return place - 1;
    }
    int earlier = place - (1 << SLOT_BITS);
    return earlier + countOf(leafOf(group, earlier)) - 1;
  }

  /** Puts a row or deletion in the place of another of the same key. */
  void replace(int group, int place, int item) {
    int leaf = leafOf(group, place);
    Arena.setInt(arena.array(leaf), slotAt(leaf, slotOf(place)) + ADDRESS, item);
  }

  void insertAfter(int group, int place, long prefix, int item, boolean isGap) {
    int number = place == NONE ? 0 : place >>> SLOT_BITS;
    int slot = place == NONE ? 0 : slotOf(place) + 1;
    int leaf = leafOf(group, number << SLOT_BITS);
    int count = countOf(leaf);
    if (count == MOST_SLOTS) {
      // Keys that ascend leave full leaves behind.
      int kept = slot == count ? count : count / 2;
      int next = split(group, number, leaf, kept);
      leaf = slot >= kept ? next : leaf;
      number += slot >= kept ? 1 : 0;
      slot = slot >= kept ? slot - kept : slot;
      count = countOf(leaf);
    } else if (count == Arena.getInt(arena.array(leaf), Arena.offset(leaf) + CAPACITY)) {
      leaf = copy(leaf, 0, count, 3 * count);
      setHead(group, leaf);
    }
    byte[] array = arena.array(leaf);
    int at = slotAt(leaf, slot);
    if (slot < count) {
      System.arraycopy(array, at, array, at + SLOT_BYTES, (count - slot) * SLOT_BYTES);
    }
    Arena.setLong(array, at, prefix);
    Arena.setInt(array, at + ADDRESS, isGap ? item | IS_GAP : item);
    setCount(leaf, count + 1);
    if (slot == 0 && headOf(group) < 0) {
      lists.get(~headOf(group)).prefixes[number] = prefix;
    }
  }

  private int split(int group, int number, int leaf, int kept) {
    int next = copy(leaf, kept, MOST_SLOTS - kept, MOST_SLOTS);
    setCount(leaf, kept);
    if (headOf(group) >= 0) {
      setHead(group, ~lists.size());
      lists.add(new Leaves());
      lists.get(~headOf(group)).insert(0, leaf, firstPrefixOf(leaf));
    }
    lists.get(~headOf(group)).insert(number + 1, next, firstPrefixOf(next));
    return next;
  }

  void remove(int group, int place) {
    int leaf = leafOf(group, place);
    int left = countOf(leaf) - 1;
    byte[] array = arena.array(leaf);
    int at = slotAt(leaf, slotOf(place));
    System.arraycopy(array, at + SLOT_BYTES, array, at, (left - slotOf(place)) * SLOT_BYTES);
    setCount(leaf, left);
    int head = headOf(group);
    if (left == 0 && head < 0 && lists.get(~head).count > 1) {
      lists.get(~head).remove(place >>> SLOT_BITS);
    } else if (head < 0) {
      lists.get(~head).prefixes[place >>> SLOT_BITS] = firstPrefixOf(leaf);
    }
  }

  private long firstPrefixOf(int leaf) {
    return Arena.getLong(arena.array(leaf), slotAt(leaf, 0));
  }

  private int copy(int leaf, int first, int count, int capacity) {
    int made = newLeaf(capacity);
    System.arraycopy(
        arena.array(leaf),
        slotAt(leaf, first),
        arena.array(made),
        slotAt(made, 0),
        count * SLOT_BYTES);
    setCount(made, count);
    return made;
  }

  private int newLeaf(int capacity) {
    int leaf = arena.allocate(HEAD_BYTES + capacity * SLOT_BYTES);
    setCount(leaf, 0);
    Arena.setInt(arena.array(leaf), Arena.offset(leaf) + CAPACITY, capacity);
    return leaf;
  }

  private int leafOf(int group, int place) {
    int head = headOf(group);
    return head >= 0 ? head : lists.get(~head).addresses[place >>> SLOT_BITS];
  }

  private int headOf(int group) {
    return Arena.getInt(arena.array(group), Arena.offset(group));
  }

  private void setHead(int group, int head) {
    Arena.setInt(arena.array(group), Arena.offset(group), head);
  }

  private int countOf(int leaf) {
    return Arena.getInt(arena.array(leaf), Arena.offset(leaf));
  }

  private void setCount(int leaf, int count) {
    Arena.setInt(arena.array(leaf), Arena.offset(leaf), count);
  }

  private static int slotOf(int place) {
    return place & ((1 << SLOT_BITS) - 1);
  }

  private static int slotAt(int leaf, int slot) {
    return Arena.offset(leaf) + HEAD_BYTES + slot * SLOT_BYTES;
  }
}
